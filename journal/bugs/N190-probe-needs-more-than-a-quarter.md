# N190. Over very slow links, a system that was back was still never used

**Showed** in the simulator, while trying to break [N177](N177-probe-is-always-late.md). With links of 0.7 s and a deadline of 10 s, the cell serves every order. But after an outage of the cabinet,
or of the register, that outlasted the deadline, no dose left in the 25 s that were played.

**Cause.** A probe was never asked to have more than a quarter of the deadline left, and over those links a call needs more to reach its shim. That time was also found only by doubling, and each step cost a round trip.

**Fix.** The next probe must also have as long as the last took to come back, and the limit is half the deadline (`engine/lateprobe.go`). An order that has waited for less is never failed so.
Links that need more than that leave an order no time to ask the formulary first, outage or not.

**Test.** `TestASystemThatReturnsOverVerySlowLinksIsUsedAgain` and `TestTheNextProbeNeedsAsLongAsTheLastTookToComeBackUpToHalfTheDeadline`. Both failed without the fix. In the cases that first showed it, the first dose now leaves within 10 s.

**Cost.** If the cell or a shim stalls for long while such a probe is out, orders with up to half their deadline left may fail until the system answers. It was a quarter.
The engine takes a late call's entry differently, which is part of format 11.
