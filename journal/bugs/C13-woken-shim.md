# C13. A shim that woke called the cabinet after the deadline

**Showed.** `woken-shim-calls-after-the-deadline.py`: after a pause of the shim and the cell, a dose left 40.5 s after its admission.

**Cause.** A message is dated by when it is read. The votes that had waited in the sockets made the replicas seem heard before the shim looked for silence.

**Fix.** `Shim.Advance` closes an epoch whose quorum has been silent, before any message is taken. The calls that were not forwarded are then void,
and a late order fails. With X1, a pause in the middle of a turn is noticed too. One between the last look at the time and the write can't be, and docs/promises.md says so.

A call could leave late by other roads too: its third vote was held up, or the replicas reached the shim but not each other. So the vote for a dose now carries its
order's deadline (`internal/core/engine/deadline.go`), and the shim hands back a call that three replicas find late. Its order then fails at its deadline.

- Each replica says how far the cell's time is ahead of the shim's own clock, which no delay of the message can falsify. It reckons the cell's time from its machine's
  uptime at the last tick, so a tick that took long to commit, or no tick at all, does not make it seem earlier.
- Only that call is handed back. To close the epoch would let one bin's late orders hold up every other call.
- The shim can be early, by the time that its own messages take. So the call is made again if its bin's order allows, and the order fails only when the cell's time reaches its deadline.
- The call has used its number, and is void only on its own epoch's word, as with a call that finds no socket. So nothing can be sent twice.

That replaced the rule by which replicas that had stood still for a deadline cost the shims their epochs.

**Test.** `TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing`, `TestAThirdVoteThatComesAfterTheDeadlineHasOnlyItsOwnCallHandedBack`, the engine's `deadline_test.go`,
and in the simulator `TestACallThatWasBoundLateDoesNotLeaveAfterTheDeadline`. The reproduction holds.

**Cost.** A shim that was paused for over `timing.silence` always opens a new epoch. `Vote`, `Unsent`, `Call`, `ToShim` and `FromShim` have a new field each.
A task of another application that starts several calls side by side, or goes on before it waits for
its first, is past its point of no return once they are bound. Those calls have a looser limit: see [N103](N103-side-by-side-calls-never-stale.md).

**Tests replaced.** `TestAThirdVoteThatComesAfterTheCellHasLongStoodStillForwardsNothing` and `TestReplicasThatReachOnlyTheShimsForAWholeDeadlineLoseTheirEpochs` held the rule
that is gone. The shim's test above, and `TestNoDoseLeavesOnceTheReplicasHaveReachedOnlyTheShimsForAWholeDeadline`, hold what it was for.

**Reviewed.** A second model played 2,500 runs in which a bin's orders, under `lanes` and `total`, were let go just before their deadline while the shim or replicas were paused, links were
cut or slowed, or counters jumped. None was stuck, left late, or broke the simulator's checks of order and of second doses. That and reading found [N100](N100-slow-voter-lets-a-late-dose-go.md),
[N101](N101-two-builds-cast-unlike-votes.md), [N102](N102-two-jumps-fail-the-waiting-orders.md), N103 and [N104](N104-handed-back-early.md). The deadline is part of the saved vote, so a
snapshot or a later setting can't make replicas differ in it. The tests that replace the old ones demand that no dose leaves, as those did.

**Tests checked.** A third model compared `shim/pause_test.go` and the simulator's `deadline_test.go` with their text at 89678f9. The shim's test still forwards nothing late, and now after one
silence where it waited for forty. The scenario has the same deadline and cut, and judges the dose itself where it had judged the epoch's number.
