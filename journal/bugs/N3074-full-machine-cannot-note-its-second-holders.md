# N3074. A full machine could not note its second holders

**Found by.** An independent test of the cure of [the holders](../holders.md).

**Showed.** It heard of its handover, the disk filled again, and it never erased.

**Cause.** To replace the file takes a second block, and room could be made only once.

**Fix.** With no room, the file is written over in place. Its checksum shows a torn write.

**Test.** `TestAFullMachineNotesEachChangeOfTheHolders`.
