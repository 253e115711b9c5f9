# R8. One dead cell stopped `doubts` and `reconcile` in every other

**Showed.** `dead-cell-stops-reconcile-in-another.py`. With cell b down, a doubt in cell a could be neither listed nor settled.

**Cause.** The client's lists returned nothing unless every cell answered, and the survey needed every cell too.

**Fix.** A list now has what the cells in reach gave, with an `UnreachedError` for the rest. `doubts`, `incidents` and `reconcile` work on that, name the cells that are
left out, and exit 1. Once one cell has answered they wait 10 s for the others, or a sixth of `--patience` if that is longer. A line from a cell that is left out is never taken for unexplained.

**Test.** `TestACellThatDoesNotAnswerHidesNoOtherCellsDoubtsOrIncidents`, and `TestADoubtIsListedAndReconciledWhileAnotherCellIsDown` with real processes.

**Cost.** The Go clients' `Doubts` and `Incidents` may return a list with their error.

**Reviewed.** A second model tried a hospital that had moved to the dead cell, and found [N31](N31-evidence-for-a-dead-cell.md).
