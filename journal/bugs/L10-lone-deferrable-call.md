# L10. A `Deferrable` call was not deferred if it was the task's only call

**Showed** in `lone_deferrable_call_test.go`. The task failed at its deadline.

**Cause** `Commit` took effect only once another call had been answered, so the task held its claims and was never parked.

**Fix** When rules have committed and returned, and only deferrable calls wait to be sent, the task is marked `committed`. It can then no longer fail,
stores its changes and may be parked, with a restart or a move in between.

**Test** `once/defer_test.go`.

**Cost** `Task` has a new field.

**Tests replaced** None. The simulator's check that no task makes its decisive call after its deadline now passes over a task with that mark, which has no deadline. The pharmacy never has one.
