# N1062. Early logs passed for one cell, though the shims saw the other's later calls

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** Both ends of a move were restored. The old cell took early copies, and served the hospital without the dose that it had in the other.

**Cause.** A shim testifies to each cell of that cell's calls alone, but a replay rests on both cells' lines.

**Fix.** `unfence` also demands what its shims have told each other fenced cell. For that, a fenced cell lists its attempts before its replay has begun.
To have shims testify to every cell's calls would refuse whole logs beside a neighbour that goes on working.

That left the neighbour that had been unfenced first, which no longer spoke. A second full day's dose was then dispensed.
The act that lifts a fence has always kept its testimonies, so `unfence` now reads the other cells' acts too. It reads them after it has asked for a standing fence, so two commands side by side miss nothing.
To keep the testimonies in the cell's state would have needed library 2, and a restored cell may be at library 1.

An independent model then found that this refused the empty logs with which a new cell is unfenced for want of charters. An added cell that has no hospital replays nobody's calls, so it asks for no other's witnesses. `TestACellWithNoHospitalNeedsNoneOfItsNeighboursCalls` holds that.

**Cost.** Each other cell of the region must list its acts. A `--despite` for a call that a shim saw, and that no log has any more, must be repeated for a neighbour within the retention.

**Tests.** `TestALogMustHaveWhatItsShimSawOfAnotherFencedCell` and `TestALogMustHaveWhatItsShimSawOfACellThatHasBeenUnfenced`. On real processes the early copies are now refused, and the second dose is rejected.
