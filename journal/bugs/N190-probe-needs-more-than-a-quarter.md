# N190. Over very slow links, a system that was back was still never used

**Showed** in the simulator, while trying to break [N177](N177-probe-is-always-late.md). With links of 0.7 s and a deadline of 10 s, the cell serves every order. But after an outage of the cabinet,
or of the register, that outlasted the deadline, no dose left in the 25 s that were played.

**Cause.** A probe was never asked to have more than a quarter of the deadline left, and over those links a call needs more to reach its shim. That time was also found only by doubling, and each step cost a round trip.

**Fix.** The next probe must also have as long as the last took to come back, and the limit is half the deadline (`engine/lateprobe.go`). An order that has waited for less is never failed so.
Links that need more than that leave an order no time to ask the formulary first, outage or not.

**Test.** `TestASystemThatReturnsOverVerySlowLinksIsUsedAgain` and `TestTheNextProbeNeedsAsLongAsTheLastTookToComeBackUpToHalfTheDeadline`. Both failed without the fix. In the cases that first showed it, the first dose now leaves within 10 s.

**Cost.** If the cell or a shim stalls for long while such a probe is out, orders with up to half their deadline left may fail until the system answers. It was a quarter.
The engine takes a late call's entry differently, which is part of format 11.

**Reviewed.** A second model saw both tests fail without the fix. No test was replaced. 36 cases were played in the simulator, under one seed and with no audit, with a deadline of 10 s, links of 20, 150 and 400 ms, and one bin or many:
no fault, 4.5 s without the cabinet's, the formulary's or the register's shim, the loss of the leader and another replica, and that loss with the cabinet's outage. No probe was asked for more time in any, and as many orders ended in each state as without the fix.
The loss of a minority failed no order. Over links of 400 ms, where the round trips use up what the outage leaves, some orders did reach their deadline, with the fix or without it.

The cost above can be met in a short outage, but only behind a backlog. In the engine, an order had waited in its lane for three quarters of the deadline when the cabinet was closed for 0.3 s, and its probe was handed back 7 s later.
The next order, which had used 16 s of its 30, then failed as `cabinet_unavailable`. Without the fix only the first failed, and the next became the probe.
