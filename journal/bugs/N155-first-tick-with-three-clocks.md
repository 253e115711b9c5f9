# N155. A new leader's first tick had only three clocks, and one slow machine let a dose leave late

**Showed.** In the simulator, at 5 of 120 seeds of [N100](N100-slow-voter-lets-a-late-dose-go.md)'s scenario at 275780e, of which the first is 27. The replicas were cut off from each other past an order's deadline,
and one machine ran at half speed. All five were back in touch, and the dose left 1.3 s late.

**Cause.** The new leader ticked as soon as three had told it the time. If the slow machine was one of them, the cell counted only half of the cut ([H1](H1-one-wrong-clock.md)), and the order was not yet late.
The other two were a heartbeat away.

**Fix.** If the last tick had more than three clocks, a new leader that has only three waits half of `timing.election` for a fourth, as one does that has just been paused (`expectsMoreClocks` in `replica/clock.go`).
If no fourth comes in that time, it is H1's case.

**Test.** `TestNoDoseLeavesLateThoughASlowMachineIsAmongTheThreeThatElectALeader` fails on four of its eight seeds without the fix. With it, that and N100's scenario, which only shares its steps now, pass on 120 each.

**Cost.** When the leader and one more are lost together, or a cell starts with only three, its first entry comes half an election timeout later.
