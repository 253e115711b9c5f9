# N155. A new leader's first tick had only three clocks, and one slow machine let a dose leave late

**Changed by [the second model of time](../time-by-agreement.md).** The leader now waits only if the three wall clocks are over 200 ms apart, so right clocks cost no wait. With no wait at all, this file's test failed on two seeds of eight. The rest of this file is about the first model.

**Showed.** In the simulator, at 5 of 120 seeds of [N100](N100-slow-voter-lets-a-late-dose-go.md)'s scenario at 275780e, of which the first is 27. The replicas were cut off from each other past an order's deadline,
and one machine ran at half speed. All five were back in touch, and the dose left 1.3 s late.

**Cause.** The new leader ticked as soon as three had told it the time. If the slow machine was one of them, the cell counted only half of the cut ([H1](H1-one-wrong-clock.md)), and the order was not yet late.
The other two were a heartbeat away.

**Fix.** If the last tick had more than three clocks, a new leader that has only three waits half of `timing.election` for a fourth, as one does that has just been paused (`expectsMoreClocks` in `replica/clock.go`).
If no fourth comes in that time, it is H1's case.

**Test.** `TestNoDoseLeavesLateThoughASlowMachineIsAmongTheThreeThatElectALeader` fails on four of its eight seeds without the fix. With it, that and N100's scenario, which only shares its steps now, pass on 120 each.

**Cost.** When the loss of a leader leaves only three, or a cell starts with only three, its first entry comes half an election timeout later. It makes no difference whether the other was lost with the leader or long before.

**Reviewed.** A second model saw the test fail on four seeds without the fix, and played these in the simulator with it and without, on four seeds each.

| Case | Without | With |
| --- | --- | --- |
| The leader is killed, and four remain. Time until the next tick. | 40 to 140 ms | the same |
| The leader of the only three is restarted. | 40 to 60 ms | the same |
| The leader of the only four is killed. | 40 to 140 ms | 230 to 340 ms |
| Two are killed, and one or all of the rest stall for up to 700 ms at a time, or sync in 300 ms. | | at most 0.7 s more, but see [N166](N166-three-stall-in-step.md), which shows either way |
| Two are killed, and ten leaders in a row are paused after 50 to 300 ms. | the time keeps up | the same |
| Two are killed, and ten leaders in a row are restarted after 150 ms. | the time keeps up | on three seeds it stands still until that ends |

The wait does not grow with the timeouts, and one tick of three clocks ends it for later leaders too. In the last case a third replica is lost every 200 ms, and the next order after it was dispensed.
