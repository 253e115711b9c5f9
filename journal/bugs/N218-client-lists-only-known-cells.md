# N218. The Go client listed no doubt, and no error, while another cell had one

**Showed.** A client that was given one cell of two, and had never been redirected, got an empty list from `Doubts` while the other cell had a dose in doubt.
`Incidents` and `CloseIncidents` passed over that cell too. So did a command with a folder from before a `grow`: see [N227](N227-old-folder-takes-a-cut-log.md).

**Found by** the tester of the doors.

**Cause.** They asked the cells that the client knew, and only a redirect made it learn more.

**Fix.** Those three routes say how many cells there are. If that is more than the client asked, it learns the placement and asks again. If it can't, the list comes
with an `*UnreachedError`, and a closure fails. To learn the placement first would have kept a halted cell's incidents from being listed.

**Test.** `TestACellThatTheClientWasNotGivenIsAskedToo` and `TestAListSaysThatItLacksACellWhichCannotBeFound`. On real processes the client now lists the doubt.

**Cost.** The new header `Unidose-Cells`. A client that was given only some cells now waits for the others too.
