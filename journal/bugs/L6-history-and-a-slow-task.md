# L6. A history lost entries that a slow task should still have seen

**Showed.** `history_after_a_slow_call_test.go`: a task whose call was in doubt for longer than the window then missed an entry made just before its admission.

**Cause.** Histories were pruned as if every reader had been admitted within one deadline. A task that can't fail has no deadline.

**Fix.** A history is pruned only up to one window before the oldest admission in its lane. The slow task's own record claims it too, so the rest goes when that expires.

**Test.** `TestATaskThatReadsAfterASlowCallStillFindsItsWindow`, for both ways in which a history is pruned. The reproduction holds.

**Cost.** A history grows for as long as a task that claims it is held up.

**Reviewed.** A second model read both ways of pruning, and found that each allows for the lane and for corrections.
