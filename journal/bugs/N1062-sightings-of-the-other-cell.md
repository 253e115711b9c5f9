# N1062. Early logs passed for one cell, though the shims saw the other's later calls

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** Both ends of a move were restored. The old cell took early copies, and served the hospital without the dose that it had in the other.

**Cause.** A shim testifies to each cell of that cell's calls alone, but a replay rests on both cells' lines.

**Fix.** `unfence` also demands what its shims have told each other fenced cell. For that, a fenced cell lists its attempts before its replay has begun.
To have shims testify to every cell's calls would refuse whole logs beside a neighbour that goes on working.

**Cost.** A fenced neighbour must answer. One whose fence has been lifted no longer speaks, so give every cell the same logs.

**Test.** `TestALogMustHaveWhatItsShimSawOfAnotherFencedCell`.

**Still open.** Once the neighbour is unfenced, the old cell takes the early copies, and a second full day's dose is dispensed. `testdata/known-bugs/restores/early-logs-after-the-neighbour.py` shows it.
