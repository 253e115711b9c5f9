# N254. While a cell is out of reach, `reconcile` takes a cut log, and a dose leaves twice

**Showed.** On real processes. A call of cell a was in doubt, though performed, and the log lacked both that call and an answered call of cell c. With a current folder and c down, `reconcile --void-absent` voids a's call, names c and exits 1.
The dose leaves twice, and the next `reconcile` with the whole log raises `voided_but_performed`. With the other cell up, the same log is refused.

**Found by** the model that tested the fix for [N227](N227-old-folder-takes-a-cut-log.md), from reading. The author of [N243](N243-stale-folder-with-as-many-cells.md)'s fix played it.

**Cause.** Since [R8](R8-dead-cell-stops-reconcile.md)'s fix, `Run` (operator/reconcile.go) holds the log only against the cells in reach.

**Weighed.** N243's author left it as it is. It takes a false word from the operator, who attests that the log is whole, and the only proof against that word is on the disks of c. To the cells in reach, this log is the same as
a whole one from a day on which c made no call. So a rule that refused it would refuse every true log too, and a's doses would wait for a dead cell, which is R8. An old folder is another matter, since the operator can mend that at once.
The runbook now says that the signs come only from the cells in reach. The promise was narrowed to match, but that is no fix, so it has its old words again.

**Reviewed.** A second model played it again, and agrees that no rule in `reconcile` alone can tell the two logs apart. But that does not show that no fix is possible. There are two ways, and neither was tried in code.

- The command could void nothing for being absent while a cell of that system is missed. Calls that the log shows as performed or void would still be settled, so R8's own case would hold. But a call that never arrived
  would wait for the dead cell, or for a person's `resolve`, which checks no log at all. That is part of R8 again, and breaks the promise that a cell's failure stays with its own hospitals.
- The cells share the system's shim, which heard the reply to c's call. It could tell each cell the last call that was answered for any, and `reconcile` could look for that in the log. That would not bring back R8.
  It changes the protocol and the cell's state, and does not help if the shim dies before it has told.

**Fix.** The first of those. While a cell of the system is missed, `--void-absent` attests nothing, and the command says so. It is true by construction, and the second still fails if the shim dies.

**Cost.** A call that never arrived waits for the dead cell, or for a person's `resolve`. That is a delay, where the other was a second dose.

**Test.** `TestNoCallIsVoidedForAbsenceWhileAnotherCellIsDown`. R8's test holds unchanged. The outsider's `lone-voids` demanded the old way. It now demands that `reconcile` leaves just the absent calls and says why,
and that `resolve` voids each of them while the other cell is still down.

**A second model's review.** By reading, no path voids an absent call once a cell is missed. The new `lone-voids` is as strict as the old: it still demands that every listed doubt ends while the other cell is down,
and now also that `reconcile` leaves exactly the absent ones. One run of it on real processes held, with 6,636 orders.
