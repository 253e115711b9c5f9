# N130. A cell that took its time from delayed heartbeats ages its tasks at the next outage

**Showed.** In the simulator, at seed 120260607146419 of 7c24c5d and of c63e34b: "cell a takes a task to be 654.581009ms older than it is". It was one seed of about 36,000, so it can fail CI by chance.

**Cause.** There were three. A wall clock's reading is dated by when its heartbeat was read, however long that had waited.

1. In that seed, a heartbeat that was 1.8 s old took the place of a newer one, just as a new cell measured a gap by only three clocks. So it fell 0.7 s behind.
2. The cell was then restored from blank disks, and took the true time. The simulator held that against tasks that it no longer had.
3. An outage is what the wall clocks have gained on the cell since before it. If the readings from before were late too, they showed no lag, and the outage made it up and aged the doses. A random search showed that, by up to 0.6 s.

**Fix.** A heartbeat that a later one has overtaken is no reading (`noteUptime` in replica/clock.go). A tick says how long each reading may have waited, and the lead from before an outage is the most that the reading allows
(`noteLeads` in engine/gap.go). The reading after it is the least, so late readings never lengthen an outage.

To date each wall clock by its machine's uptime also passed the seed. But it does nothing where links were slow from the start, and a leader whose counter gains would put three wall clocks ahead.

**Test.** `TestAHeartbeatThatWasOvertakenTellsNoTime`, `TestACellThatTookItsTimeFromLateReadingsAgesNoDoseAtItsNextOutage` and `TestATickSaysHowLongAWallClockMayHaveWaitedAndDoesNotAddThat`.
They take the place of the known bug's test, whose seed passes without the change to the simulator.

**Cost.** Ticks and the state have a new field, and the format is 10. An outage that the wall clocks measure leaves the cell behind by up to a round trip more than it did, until the slew has made that up.
An order in flight may outlast its deadline by as much.

**Tests replaced.** `checkTime` takes the tasks to be dated no earlier than the true time, and forgets how early the old history dated them, but only while a restored cell has no task at all. Such a cell can't know of the old lag, and dates what it rebuilds by the action logs,
so nothing ages. With any task restored, the check is as it was.

**Reviewed.** A second model read `noteUptime` against a machine that is restored with its memory, a leader that is, and a restart. An uptime that goes back is passed over for one timeout at most, so the time does not stop.
The cost is paid at each outage and adds up: twelve in a row, on links of 0.9 s, left the engine 22 s behind. It never halted, and no dose aged.
The change to `checkTime` was less strict than it had to be, since it let a restored cell run 10 s ahead of the tasks that it rebuilds. The check now holds those to the true time, and 88 seeds that restore a cell pass it.

A third model read the check that replaced those lines of `checkTime`. It applies only while a restored cell has admitted nothing, and holds rebuilt tasks to the true time.
