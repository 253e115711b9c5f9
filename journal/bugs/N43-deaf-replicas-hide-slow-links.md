# N43. Deaf replicas hid that links or disks were slow

**Showed** in the simulator, on review of O4. Two replicas could send but not receive, and every link then took 250 ms. The other three served nothing.
Nor did they if, in place of the links, one of their disks took 2 s to sync.

**Cause.** A deaf peer answers nothing, so the last round trips to it stayed quick. It still counted toward the round trip to a majority, and no timeout grew.
Its quick disk counted toward the time of a commit in the same way.

**Fix.** Only a peer that hears this replica counts (`measureMajority` in internal/core/replica/lapse.go, and `majoritySync` in lag.go).

**Test.** `TestOrdersAreServedOnSlowLinksWhileTwoReplicasAreDeaf` and `TestOrdersAreServedOnOneSlowDiskWhileTwoReplicasAreDeaf`.

**Cost.** None.

**Reviewed.** A second model looked for a circle, since whether a peer hears goes by the timeout that this measures. A replica that wakes reads before it
sends a heartbeat, which breaks it for slow processors. In the simulator, orders were served with two replicas down and two of the rest stalling.
