# B30. A power cut emptied the tables' parity for good

**Found** by an independent model's test of storage, on real processes.

**Showed.** After a cut, all five disks had whole tables with parities of 0 bytes. One flipped bit on each then left the cell fenced and blank.

**Cause.** A parity was never synced, on the argument that a table is as sound without it. That is true of one disk. But a power cut strikes all five at once, and nothing ever looked at a parity again.

**Fix.** It is synced with its table. Each start and each scrub also writes any that is missing or damaged, which covers rot and the disks of older builds. The table is checked first, or the parity would vouch for the damage.

**Cost.** One more sync for each table, off the path of an order. A start reads about 64 KiB for each table.

**Test.** `TestAParityThatWasLostIsWrittenAgain` and `TestNoParityIsMadeOfADamagedTable`.
