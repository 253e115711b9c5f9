# C13. A shim that woke called the cabinet after the deadline

**Showed.** `woken-shim-calls-after-the-deadline.py`: after a pause of the shim and the cell, a dose left 40.5 s after its admission.

**Cause.** A message is dated by when it is read. The votes that had waited in the sockets made the replicas seem heard before the shim looked for silence.

**Fix.** `Shim.Advance` closes an epoch whose quorum has been silent, before any message is taken. The calls that were not forwarded are then void,
and a late order fails. With X1, a pause in the middle of a turn is noticed too. One between the last look at the time and the write can't be, and docs/promises.md says so.

A call could leave late by other roads too: its third vote was held up, or the replicas reached the shim but not each other. So the vote for a dose now carries its
order's deadline (`internal/core/engine/deadline.go`), and the shim hands back a call that three of its voters find late. Its order then fails.

- Each replica says how far the cell's time is ahead of the shim's own clock, which no delay of the message can falsify. It reckons the cell's time from its machine's
  uptime at the last tick, so a tick that took long to commit, or no tick at all, does not make it seem earlier.
- Only that call is handed back. To close the epoch would let one bin's late orders hold up every other call.
- The shim can be early, by the time that its own messages take. So the call is made again unless the deadline is within two ticks, or a later call of its bin may have left.
- The call has used its number, and is void only on its own epoch's word, as with a call that finds no socket. So nothing can be sent twice.

That replaced the rule by which replicas that had stood still for a deadline cost the shims their epochs.

**Test.** `TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing`, `TestAThirdVoteThatComesAfterTheDeadlineHasOnlyItsOwnCallHandedBack`, the engine's `deadline_test.go`,
and in the simulator `TestACallThatWasBoundLateDoesNotLeaveAfterTheDeadline`. The reproduction holds.

**Cost.** A shim that was paused for over `timing.silence` always opens a new epoch. `Vote`, `Unsent`, `Task`, `ToShim` and `FromShim` have a new field each, and no call is
handed back until its shim and three replicas have them. A task of another application that starts several calls side by side, or goes on before it waits for
its first, is past its point of no return once they are bound. Those calls carry no deadline, and are now sent however long the cell has stood still.

**Tests replaced.** `TestAThirdVoteThatComesAfterTheCellHasLongStoodStillForwardsNothing` and `TestReplicasThatReachOnlyTheShimsForAWholeDeadlineLoseTheirEpochs` held the rule
that is gone. The shim's test above, and `TestNoDoseLeavesOnceTheReplicasHaveReachedOnlyTheShimsForAWholeDeadline`, hold what it was for.
