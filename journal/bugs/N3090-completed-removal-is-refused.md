# N3090. A removal whose ORC said "completed" was refused

**Found** by an independent test of the fixes to the doors.

**Showed.** An OMS^O05 with ORC-1 SC and ORC-5 CM got AE, and did not count.

**Cause.** B215's list of controls lacked SC.

**Fix.** SC is a report beside CM. With no status it could change an earlier one, and is still refused.

**Test.** `TestAMovementIsReadAsAnOrderIsOrRefusedByName`.
