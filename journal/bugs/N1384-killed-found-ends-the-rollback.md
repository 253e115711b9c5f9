# N1384. The remedy for a killed `found` ended the rollback

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** A deployment at library 0 was given a cell, and `found` was killed once it had spent the charters. The runbook's `unfence` with empty logs raised that cell, and no shim could go back to the old build.

**Cause.** `unfence` raised every cell of library 0, which would otherwise run orders whose cancellations it has forgotten. A new cell has forgotten none.

**Fix.** A cell stays at library 0 if `found` would have taken it, and every log is empty.

**Not chosen.** A `found` that can be run again. Whatever it left for that could also found a cell that has since lost its disks.

**Cost.** A cell of library 0 that had only cancellations, made no call, and lost its shims' disks too, forgets those as 3db4aa1d did.

**Test.** `TestANewCellThatIsUnfencedForWantOfChartersStaysAtTheFirstLibrary`.
