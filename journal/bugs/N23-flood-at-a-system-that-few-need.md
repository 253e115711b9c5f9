# N23. A flood at a narrow register got no 429, and failed orders

**Showed.** In a test of [O1](O1-cabinet-called-late.md)'s fix, a third of the orders needed a register with one socket. 1,328 failed at their deadline, and none was refused.

**Cause.** A system that few orders need refused nobody. Its share is counted as orders end, so the more a system was overloaded, the fewer seemed to need it.

**Fix.** Such a system is judged by the rule of O1 (`engine/backlog.go`), and its share is counted as soon as an order shows whether it needs it. An order that still awaits the
formulary counts by that share toward two fifths of the deadline. It also counts in full toward 48% of it, since the next flood may be all of controlled drugs. The first limit spares a hospital
that has no call waiting for the system. Nobody is refused for it once it has been away for half the deadline.

The first fix let the queue grow to two thirds of the deadline, and 43 orders then failed in an outage of under half. It also took no account of a flood that came at once.

**Test.** `TestAQueueAtASystemThatFewOrdersNeedGetsOnlyItsOwnHospitalRefused`, `TestAQueueAtASystemThatFewOrdersNeedOutlastsAnOutage`,
`TestAFirstFloodFailsNoOrderThoughAnOutageFollows` and `TestAFloodOfOrdersThatNeedWhatFewDidFailsNoneAndStarvesNobody`.

**Cost.** Admission can't tell which orders will need the system, so that hospital's other orders get 429 too. For the same reason, no more orders may await the formulary
than the register could take in 14 s: over 4,000 with the default sockets.

**Tests replaced.** `TestAQueueAtASystemThatFewOrdersNeedGetsNoneRefused` demanded that a hospital which offered twice what the register could take be refused nothing, and never
looked at how its orders ended. Its successor demands that none fails, and that the other hospitals are refused nothing. The rig's replies also lacked the `ref` that billing and the register must give.

**Reviewed.** A second model checked the replaced test, and played its workload on the new code. Refusals begin after 10 of its 20 seconds, 550 of
its 2,000 orders are refused, and none fails. By arithmetic its queue would have come to 20 seconds, within the deadline, so that is the cost above and
not only a wrong test: the hospital is refused before any order is sure to fail. The successor is stricter about failures, but had nothing on a
hospital whose own orders are mixed. `TestAShortQueueAtASystemThatFewOrdersNeedGetsNoneRefused` keeps the old demand for the first nine seconds.

A third model ran the new test without the fix, and it failed with 1,328 orders. Without the fix, none of the old test's orders is refused or fails, so that test is kept as
[N61](N61-burst-served-in-time-is-refused.md).
