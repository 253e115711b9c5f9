# N1055. A backup of library 0 still released a cancelled dose

**Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It then got only a warning.

**Showed.** Every backup of 3db4aa1d comes back at library 0. Unless the operator ran `upgrade` before `unfence`, it had [B27](B27-restore-forgets-a-cancellation.md) and [B34](B34-export-skips-orders-after-a-restore.md).

**Cause.** Both fixes are decided as the fence is lifted, and library 0 must lift it as the old builds do.

**Fix.** `unfence` first raises the fenced cell's library: to the one that the folder records, or from 0 to the newest that its nodes have. It leaves the rules and the other cells alone.
To refuse until `upgrade` has run would break the contract's command line. To refuse such orders at the doors would need a second copy of the rule, and would leave the exports wrong.

**Cost.** After `unfence` there is no going back to 3db4aa1d, for that cell or its shims. Hospitals can't move from it to a cell that is still at library 0, until `upgrade`.
A raise needs all five replicas. `--despite library:old` does without it.

**Test.** `TestTheBackupsOfEveryReleaseAreRestoredWhole`, with a backup that 3db4aa1d made. A second model saw it fail with the fix undone. It fails at the missing raise, before it comes to the cancelled order.
