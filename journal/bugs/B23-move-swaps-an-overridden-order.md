# B23. A move replaced an order with another patient's

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** A rejected order had expired, and its id was used again for another patient, whose order was rejected and overridden. After a move to a cell that the hospital had visited, that order read as the first patient's.

**Cause.** Filing an override files its first again. It took whatever had the first's id, which was the old record, and gave that the override's life. The true first then came no later, and was dropped.

**Fix.** A record that ended before the override's own first was admitted is not that first. The override carries the true one, which is filed instead.
The notes proposed to compare the cell and the admission number. We went by time, since that also leaves a newer order under the id alone, and a restore gives a rebuilt order a new number.
[B96](B96-copy-outlives-its-retention.md) hides the old record in the reproduction too, but not in a cell whose time is behind or whose retention is longer.

**Cost.** It waits for library 1.

**Test.** `TestAMovedOverrideKeepsItsOwnFirstAndNotAnOlderOrderOfThatID`.
