# L10. A `Deferrable` call was not deferred if it was the task's only call

**Showed** in `lone_deferrable_call_test.go`. The task failed at its deadline.

**Cause** `Commit` took effect only once another call had been answered, so the task held its claims and was never parked.

**Fix** When rules have committed and returned, and only deferrable calls wait to be sent, the task is marked `committed`. It can then no longer fail,
stores its changes and may be parked, with a restart or a move in between.

**Test** `once/defer_test.go`.

**Cost** `Task` has a new field.

**Tests replaced** None. The simulator's check that no task makes its decisive call after its deadline now passes over a task with that mark, which has no deadline. The pharmacy never has one.

**Reviewed.** A second model ran an application with a read-only call and two deferred ones through about 2,000 seeds, with moves and replays. That found
[N36](N36-lines-dated-before-their-order.md) and [N40](N40-slew-over-a-long-outage.md), and neither is caused by the mark. The simulator's check would have excused a pharmacy order that had the mark by mistake.
It now excuses no call that is in a lane.
