# N218. The Go client listed no doubt, and no error, while another cell had one

**Showed.** A client that was given one cell of two, and had never been redirected, got an empty list from `Doubts` while the other cell had a dose in doubt.
`Incidents` and `CloseIncidents` passed over that cell too. So did a command with a folder from before a `grow`: see [N227](N227-old-folder-takes-a-cut-log.md).

**Found by** the model that tested the doors.

**Cause.** They asked the cells that the client knew, and only a redirect made it learn more.

**Fix.** Those three routes say how many cells there are. If that is more than the client asked, it learns the placement and asks again. If it can't, the list comes
with an `*UnreachedError`, and a closure fails. To learn the placement first would have kept a halted cell's incidents from being listed.

**Test.** `TestACellThatTheClientWasNotGivenIsAskedToo` and `TestAListSaysThatItLacksACellWhichCannotBeFound`. On real processes the client now lists the doubt.

**Cost.** The new header `Unidose-Cells`. A client that was given only some cells now waits for the others too.

**Reviewed.** A second model reran the first case on real processes, also with a client that was given a single replica of either cell, and listed doubts while
one cell had no majority. Both tests fail with the fix taken out. `CloseIncidents` and a halted cell were only read. The fix brought two faults. A command whose
folder was copied before a `grow` listed the new cell's doubts, but did not hold the log against that cell. So `reconcile --void-absent` took a log that had
been cut, and a dose left twice. And a client that reached a cell through a balancer took it for two cells, and listed its doubts twice.
