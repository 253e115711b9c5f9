# B189. `upgrade --check` passes a disk on which the cell then refuses every order

**Fixed.** An independent test of a0470668 found it, with 500 MiB free.

**Cause.** The check asked only for room to convert.

**Fix.** It also judges the disk by the function that the replica will. Replicas that share a disk are still each measured alone.

**Test.** `TestExamineFindsWhatWouldStopAnUpgradeAndChangesNothing`.
