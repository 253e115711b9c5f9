# O4. Links of 250 ms kept no leader

**Showed** in `slow-links-keep-no-leader.py`: no order was acknowledged, and there were 42 terms in 40 s.

**Cause.** Raft deposes a leader that no majority answers within 375 ms, and a new leader's first answers took 500.

**Fix.** Each replica measures the round trip to a majority (internal/core/replica/lapse.go). A leader still sends Raft's heartbeats as often, but ticks
Raft's clock more slowly by that much. Elections, and the wait for a tick, allow for it too. To make Raft's timeout a few seconds was passed over: the same
timeout ends a handover that has failed, and nothing is proposed until then.

**Test.** `TestOrdersAreServedWhileEveryLinkIsSlow`, at 250 ms and at 1.2 s each way, with a change of leader.

**Cost.** Where the round trip to a majority is over 50 ms, a silent leader is given up and replaced later, by a few round trips. A heartbeat has one field more.
A round trip of over 4.4 s still stops the cell, since a leader uses no clock's reading that may be older than that. Beyond 3 s, no new connection lasts.

**Reviewed.** A second model added one-way cuts, and found [N43](N43-deaf-replicas-hide-slow-links.md). A power cut on slow links showed [N56](N56-mended-links-age-a-task.md).
A third model found that handshakes set a lower limit than the test's: see [N74](N74-no-connection-over-slow-links.md).
