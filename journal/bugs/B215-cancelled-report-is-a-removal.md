# B215. An OMS^O05 with ORC-1 CA was a second removal

**Found** by an independent test of a0470668.

**Showed.** It was counted, billed and registered again.

**Cause.** ORC-1 and ORC-5 were not read.

**Fix.** Any that is not known to mean a new report is refused by name.

**Test.** `TestAMovementIsReadAsAnOrderIsOrRefusedByName`.
