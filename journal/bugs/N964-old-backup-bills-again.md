# N964. A kept backup's deferred order was billed again

**Found** by an independent model's second test of the operator's tools.

**Showed.** A backup that was older than retention had a dose that waited for its bill. Billing's log had been rotated since, and reached back only a retention. `unfence` passed, and the order was billed again with no incident.

**Cause.** The replay asked whether a log reaches back far enough only for tasks that the cell had forgotten.

**Fix.** It also asks that for an unfinished task that acted before the retention began. We kept the bound of the retention there, and not that of the window: the cell has such a task, so none of its lines can have been rotated away sooner.

**Cost.** A bill that has been owed for over a retention, since before billing's first line, needs `--despite`.

**Test.** `TestABackupsParkedOrderIsNotBilledAgainOnceItsBillHasBeenRotatedAway`, which failed before.

**Reviewed** by a second model, by reading. It found no fault.
