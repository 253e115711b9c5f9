# N227. With a folder from before `grow`, `reconcile` took a cut log, and a dose left twice

**Showed.** A call of a new cell was in doubt, though performed. From an old copy of the folder, `reconcile --void-absent` took a log that lacked answered calls of that
cell, and voided the call. The cabinet released the dose again.

**Found by** the model that tested the fix for N218, which caused it.

**Cause.** Since N218 the list of doubts reaches cells that the folder lacks. But the log was held only against the records of the folder's cells.

**Fix.** `reconcile` settles nothing if the cells say that there are more of them than its folder has. To leave out only the new cell's calls would not do: its records
may be the only sign that the log is cut, and an old folder does not say which systems serve it.

**Test.** `TestAConfigurationThatLacksACellSettlesNothing`. On real processes the command now refuses, and the dose leaves once.

**Cost.** After a `grow`, `reconcile` needs a current folder. The Go client has a new method, `CellsDeployed`.

**Reviewed.** A second model saw the test fail without the check, and reran the first case. On real processes an old folder is refused even while the new cell is down, and
a current one is not refused just after a `grow`, or after a cell has left the configuration. They found that the check only counts: a folder with cells a and b passes when
the cells are a and c, so a log that lacked the calls of c was taken, and a dose left twice (4 of 4). Only read: a bundle has the whole configuration, and calls are still voided
while another cell is out of reach, without its records. [N243](N243-stale-folder-with-as-many-cells.md) mends the count, and weighs that last doubt.
