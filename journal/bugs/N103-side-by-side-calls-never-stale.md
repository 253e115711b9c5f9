# N103. Side-by-side calls were sent however long the cell had stood still

**Showed.** By reading [C13](C13-woken-shim.md), and then in the library's tests. That fix gave a deadline only to a call on which alone a task is staked, and took away the rule that
had held back the others. The pharmacy makes no such calls.

**Cause.** Such calls can't be handed back one by one. If one has left, the other must be made again, and the calls behind it in its lane would have passed it.

**Fix.** Their votes say when they are stale, which is a whole deadline after they were bound. A shim that comes to a stale call closes its epoch, so no later call passes it.
If none of the task's calls has left, the task fails. The limit is not the task's own deadline: in a backlog the oldest task is always about to miss that, and no epoch would last.

**Test.** `TestATaskFailsIfItsSideBySideCallsAreHeldUpForAWholeDeadline` and `TestAStaleCallEndsItsEpochAndSoNoLaterCallPassesIt`.

**Cost.** `Vote` has a new field. As before C13, such a task's calls can leave after its deadline, by as long as it waited before they were bound.

**Reviewed.** A second model checked that the pharmacy's votes never go stale: billing and the register are called by a task that can no longer fail, and the dose's vote has its deadline instead.
`TestOnlyTheVoteForTheDoseCarriesTheDeadline` now holds that. The cost breaks no promise, since the one about late calls is of the pharmacy's cabinet. docs/library.md was silent on it, and now says it.
