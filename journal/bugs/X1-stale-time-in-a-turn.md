# X1. A leader that woke admitted orders by the time at which it was paused

**Showed.** `woken-leader-admits-by-a-stale-time.py`: orders got an `admitted_at` 6 s before they were sent, and failed at once as `deadline`.

**Cause.** A turn of the loop read the clock, and then took its sockets and events. After a pause between the two, the leader saw no tick due, and
put requests that had come during the pause into an entry with none.

**Fix.** The loop reads the clock again before it flushes, for replicas and shims alike. The simulator already did so.

**Test.** `TestAFlushGoesByATimeThatIsNoOlderThanItsEvents`. The reproduction holds.

**Cost.** One more reading of the clock in each turn.

**Reviewed.** A second model read the loop, and the use of readings from before a pause, and found no way to admit by a stale time. Heartbeats were still dated by the first reading: see [N77](N77-pause-in-a-turn.md).
