# C13. A shim that woke called the cabinet after the deadline

**Showed.** `woken-shim-calls-after-the-deadline.py`: after a pause of the shim and the cell, a dose left 40.5 s after its admission.

**Cause.** A message is dated by when it is read. The votes that had waited in the sockets made the replicas seem heard before the shim looked for silence.

**Fix.** `Shim.Advance` closes an epoch whose quorum has been silent, before any message is taken. The calls that were not forwarded are then void,
and a late order fails. With X1, a pause in the middle of a turn is noticed too. One between the last look at the time and the write can't be, and docs/promises.md says so.

A call could leave as late by another road: the replicas reach the shim but not each other, and the third vote comes when they meet again. So a replica
that has applied no tick for a whole deadline says so, and no longer counts toward holding an epoch. A shorter stall must cost no epoch, as on slow disks.
So a call that was bound late in its order's time can still leave after the deadline, by less than one more.

**Test.** `TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing` and `TestAThirdVoteThatComesAfterTheCellHasLongStoodStillForwardsNothing`, and `TestReplicasThatReachOnlyTheShimsForAWholeDeadlineLoseTheirEpochs`. The reproduction holds.

**Cost.** A shim that was paused for over `timing.silence` always opens a new epoch. So do the shims of a cell that has stood still for a deadline.

**Still open:** a call that was bound in time leaves after the deadline if its third vote is held up for less than the shim's wait (`call_bound_late_test.go`).
A vote does not say how long its order has left, and a shim can drop a call only by closing its epoch. No fix was tried.

**Reviewed.** A second engineer showed that case in the simulator. The shim's wait grows to as much as 10 s while most replicas keep stalling (O5), which docs/promises.md now says.
