# N292. The old readings of stalled replicas dated an order over 5 s early

**Showed** by reading, and then in the simulator under all eight seeds. Every clock was right.

**Cause.** The leader took a reading for as long as its timeouts allowed, and stalls that recur lengthen those to 10 s. Since the leader no longer carries a reading forward, the time stood at the peers' last heartbeats.
The leader went on making entries, and they were committed when the peers woke.

**Fix.** A reading is left out once its round trip is over 4 s, if it also came 4 s ago or is 4 s behind the leader's wall clock. With fewer than three readings the leader makes no entry, as before.

A plain limit on the round trip would be simpler, and would stop a cell on links of over 2 s each way, whose time lags by only half of that. We did not build it.

**Test.** `TestNoOrderIsDatedByTheOldReadingsOfStalledReplicas`.

**Checked** by a third model, by reading. It found no error. The rule can only leave readings out, and a fast clock on the leader does that to none whose round trip is under 4 s.

## Still open: a leader that was frozen

A leader whose own clocks stood still sees neither sign. We played that: two replicas are down, so that no other can be elected, and the leader's machine is frozen for 10 s.
An order reaches it as it thaws, before any heartbeat does. Under 8 seeds of 8 it was dated 10 s before it was sent, and its dose counts for that much less.
It takes three faulty machines. The error is at most the deadline, since an order that looks older fails before it calls the cabinet.

| Way | Why not |
| --- | --- |
| Followers refuse an entry whose readings are old by their own clocks. | They can't tell it from one that was made just before the freeze, which may be committed. |
| The engine dates such orders again, or fails them, once the time jumps. | The same holds. An order from before the freeze would change its `admitted_at`, or fail in a short outage. |
| The engine widens the window when the time jumps and a counter has lost as much. | That mends the dose's day and not its date, and only if the frozen machine is heard again. |
| The leader admits an order only after two peers have answered a message that it sent since the order came. | This is the only sound way, since nothing on its own machine shows a freeze. It adds a round trip to every admission, and needs the clocks in every acknowledgment. It is left to try. |

`testdata/known-bugs/run N292` shows it.

**Closed.** A date is now final only once those who committed the order have shown that it is not old: see [dated by those who committed it](../dated-by-committers.md). The reproduction is `TestALeaderThatWasFrozenDatesNoOrderEarly`.
