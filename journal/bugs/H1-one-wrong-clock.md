# H1. One machine's wrong clock ended doses early and erased acknowledged orders

**Closed by [the second model of time](../time-by-agreement.md).** The cell halts once a slow machine among the only three is 4 s behind, and fails the late order when a fourth returns. The reproduction wanted the failure at once, which no rule can give. `TestNoOrderOutlastsItsDeadlineBecauseOneOfTheOnlyThreeMachinesRunsAtHalfSpeed` demands the halt, no cabinet call, and then the failure. The rest of this file is about the first model.

**Showed.** `one_wrong_clock_test.go`. With two replicas down, a jump of the leader's clocks let a second day's dose leave after two hours, and one of
eight days erased an order. With all five up, a leader that ran fast, or ran slow and crashed, ended a window early.

**Cause.** The cell's time followed one monotonic clock, the leader's. Only three wall clocks could deny it, and only a single step of over 10 s.

**Fix.** The shared timebase is gone. A tick carries each machine's own uptime, named by its boot, and the time moves by the third longest claim (`engine/uptime.go`).

- A machine is remembered to be up to 200 ms ahead of the cell, or 500 ms behind. That absorbs jitter, and keeps machines that were wrong at different times from making a majority.
- While fewer than three machines go on from before, there is a gap, which the wall clocks measure as they did.
- A machine that is silent is expected to have counted all that the cell has counted or may owe, so it claims nothing twice. [N68](N68-false-debt-holds-time-back.md) says how a false debt is told from a true one.
- A slow machine among the only three holds the time back. The cell notes the debt, and takes requests dated by the other two meanwhile. It pays the
  debt as a correction once three wall clocks bear it out. If two of the three say that a whole deadline has passed in one tick, the waiting tasks fail.
- A heartbeat names the last stamp that its sender had heard, which bounds its age. One from before a pause of the leader is not used, and one
  that was merely delayed does not hold the time back (`replica/clock.go`).

What remains can't be told apart: one slow machine among three looks like two fast ones. Until a fourth returns or its wall clock is set, `admitted_at` lags
and deadlines stretch with it. A debt of under a second, or under a second for each correction that is held, is left to the slew.

**Test.** `engine/uptime_test.go` and `sim/machine_test.go`. The simulator has a new fault, in which a machine's two clocks jump or run fast or slow
together. The planted bug "the leader's uptime alone measures the time" is the old behaviour, and fresh seeds catch it. The reproduction holds.

**Cost.** Ticks, heartbeats and the state have new fields, and a tick is some 80 bytes longer. After a pause, a leader needs a round trip before it ticks.
Two machines that reboot while two others are down now leave a gap, where the fifth used to carry the time. Two of the only three that jump together fail the waiting orders.

**Tests replaced.** The planted bug "a new leader asks the wall clocks for the time" patched the timebase. "A restart is taken for a reboot" takes its place.
The simulator used to excuse a gap once three replicas had restarted. It now goes by the gaps that the cell had, and fails one that no reboot explains.
Seeds now seldom catch the planted bug "one clock's word for an outage ages doses", so a scenario does.

**Was still open:** while a slow machine is among the only three, an order can outlast its deadline by a true clock (`slow_machine_test.go`). The ticks are the same
as with two fast machines, when the order must not fail, so no rule is right for both.

**Reviewed.** A second model ran a random search of the engine, with one or two wrong machines, changing sets of three, reboots and confirmed times, and read
how the leader's readings meet the longer timeouts. That found [N53](N53-lag-taken-for-an-outage.md), [N54](N54-short-jumps-add-up.md) and
[N55](N55-false-debt-hides-a-true-one.md). The replaced planted bug and the simulator's excuse for gaps were read, and are as strict. The old planted bug's scenario still runs.

Another model judged what is still open, by reading, and agrees. Say that the formulary answers when two of the three machines have counted past the deadline, and the third has not. If the third is slow, the order must not
call the cabinet. If the two are fast, it must, or two wrong clocks have cost an order. To hold it back until a fourth returns is wrong in the second case too. Only a fourth machine could tell, and a shim's may be one of those three.
The cell could take the other side, since one wrong machine is likelier than two, but would then break the promise that nothing expires early.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It compared the new reproduction with the old, and searched histories with one wrong machine, two down and reboots. No dose ended over a second early. Some counted too long, which is [N291](N291-two-counters-pass-for-a-step.md).
