# B34. After a restore, an archive skipped new orders in silence

**Found** by an independent model's test of the limits that the documents admit. Every page got 200, and 20 of 30 new orders were never exported.

**Cause.** A restored cell fills its slots again, and an archive's cursor is only a slot.

**Fix.** The numbers that exports give to slots leap when a fence is lifted, to the time in microseconds. A cursor in the gap goes on from the last slot that the cell had when it was fenced.
A cursor with the incarnation in it would have broken every archive that keeps a number. Real slots can't leap, since the store's are dense. A fixed leap would repeat itself in a second restore from one backup.
A cell that served from old disks before it was fenced does not know where it forked, so its archive must still go back by hand.

**Cost.** Slots have 16 digits after a restore, which a double still holds exactly. It holds from version 1 of the library.

**Test.** `TestAnArchiveThatHasReadALostHistoryGoesOnFromTheBackup`.
