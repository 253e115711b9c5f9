# N292. The old readings of stalled replicas dated an order over 5 s early

**Showed** by reading, and then in the simulator under all eight seeds. Every clock was right.

**Cause.** The leader took a reading for as long as its timeouts allowed, and stalls that recur lengthen those to 10 s. Since the leader no longer carries a reading forward, the time stood at the peers' last heartbeats.
The leader went on making entries, and they were committed when the peers woke.

**Fix.** A reading is left out once its round trip is over 4 s, if it also came 4 s ago or is 4 s behind the leader's wall clock. With fewer than three readings the leader makes no entry, as before.

A plain limit on the round trip would be simpler, and would stop a cell on links of over 2 s each way, whose time lags by only half of that. We did not build it.

**Not covered.** A leader whose own clocks are slow, and whose peers' readings are over 5 s late as well, sees neither sign.

**Test.** `TestNoOrderIsDatedByTheOldReadingsOfStalledReplicas`.

**Checked** by a third model, by reading. It found no error. The rule can only leave readings out, and a fast clock on the leader does that to none whose round trip is under 4 s.
