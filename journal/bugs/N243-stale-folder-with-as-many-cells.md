# N243. With a folder that had as many cells, but not the same, `reconcile` took a cut log, and a dose left twice

**Showed.** On real processes. Cell b was retired and cell c added. A call of a was in doubt, though performed. From a copy of the folder that had a and b, `reconcile --void-absent`
took a log that lacked that call and an answered call of c. The cabinet released the dose again.

**Found by** the model that tested the fix for [N227](N227-old-folder-takes-a-cut-log.md).

**Cause.** The replicas said only how many cells there are. So the folder passed for current, and the log was not held against c. For the same reason the Go client did not look for c.

**Fix.** `Unidose-Cells` lists the cells' names. `reconcile` settles nothing if its folder lacks one of them. The client learns the placement if a named cell has not answered, unless it knows that cell by name already.

**Test.** `TestAConfigurationThatLacksACellSettlesNothing` and `TestACellThatWasAddedAsAnotherWasRetiredIsAskedToo`. On real processes the command now refuses, whether b still runs or not,
and the dose leaves once. The current folder is taken.

**Cost.** The header has names for a number, and so has `CellsDeployed`. While a cell is down, a client asks for the placement after its first list.

**Still open:** a cut log is also taken while a cell is out of reach, which is [N254](N254-cut-log-while-a-cell-is-down.md).

**Reviewed.** Another model saw each test fail when its comparison of names was put back to one of numbers. On real processes the old folder was refused, with b stopped and with b running, and the dose left once.
