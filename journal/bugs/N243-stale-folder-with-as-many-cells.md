# N243. With a folder that had as many cells, but not the same, `reconcile` took a cut log, and a dose left twice

**Showed.** On real processes. Cell b was retired and cell c added. A call of a was in doubt, though performed. From a copy of the folder that had a and b, `reconcile --void-absent`
took a log that lacked that call and an answered call of c. The cabinet released the dose again.

**Found by** the tester of the fix for [N227](N227-old-folder-takes-a-cut-log.md).

**Cause.** The replicas said only how many cells there are. So the folder passed for current, and the log was not held against c. For the same reason the Go client did not look for c.

**Fix.** `Unidose-Cells` lists the cells' names. `reconcile` settles nothing if its folder lacks one of them. The client learns the placement if a named cell has not answered, unless it knows that cell by name already.

**Test.** `TestAConfigurationThatLacksACellSettlesNothing` and `TestACellThatWasAddedAsAnotherWasRetiredIsAskedToo`. On real processes the command now refuses, whether b still runs or not,
and the dose leaves once. The current folder is taken.

**Cost.** The header has names for a number, and so has `CellsDeployed`. While a cell is down, a client asks for the placement after its first list.

**A cut log while a cell is out of reach.** N227's review also doubted this, and it was played. With a current folder, c down and the same cut log, the command voids a's call, names c and exits 1.
The dose leaves twice, and the next `reconcile` with the whole log raises `voided_but_performed`. That is left as it is. It takes a false word from the operator, who attests that the log is whole, and the only
proof against that word is on the disks of c. To the cells in reach, this log is the same as a whole one from a day on which c made no call. So a rule that refused it would refuse every true log too,
and a's doses would wait for a dead cell, which is [R8](R8-dead-cell-stops-reconcile.md). An old folder is another matter, since the operator can mend that at once. The runbook and the promises did not say that
the signs come only from the cells in reach, and now do.
