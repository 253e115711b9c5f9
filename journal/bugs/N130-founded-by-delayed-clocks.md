# N130. A cell that took its time from delayed heartbeats ages its tasks at the next outage

**Showed.** In the simulator, at seed 120260607146419 of 7c24c5d and of c63e34b: "cell a takes a task to be 654.581009ms older than it is". It was one seed of about 36,000, so it can fail CI by chance.

**Cause.** Replicas kept pausing while a new cell took its first time from their wall clocks, and it began 0.7 s behind. A later outage was measured by prompt readings, and made that up with no correction.
By reading, `addTick` dates a peer's wall clock by when its heartbeat was read, however long that had waited.

**Fix.** None yet. To date the reading by the peer's own uptime is one line, and that seed then passes. But it changes every reading, and has not been swept or reviewed.

**Test.** `founded_late_test.go`, among the known bugs.

**Cost.** None.

**Still open:** all of it.
