# N23. A flood at a narrow register got no 429, and failed orders

**Showed.** In a test of [O1](O1-cabinet-called-late.md)'s fix, a third of the orders needed a register with one socket. 1,328 failed at their deadline, and none was refused.

**Cause.** A system that few orders need refused nobody. Its share is counted as orders end, so the more a system was overloaded, the fewer seemed to need it.

**Fix.** Such a system now refuses a hospital that has calls waiting for it, once its queue and that hospital's part of it together need two thirds of the deadline (`engine/backlog.go`).
Other hospitals are not refused, and nobody is while the system is away.

**Test.** `TestAQueueAtASystemThatFewOrdersNeedGetsOnlyItsOwnHospitalRefused`.

**Cost.** Admission can't tell which orders will need the system, so that hospital's other orders get 429 too.

**Tests replaced.** `TestAQueueAtASystemThatFewOrdersNeedGetsNoneRefused` demanded that a hospital which offered twice what the register could take be refused nothing, and never
looked at how its orders ended. Its successor demands that none fails, and that the other hospitals are refused nothing. The rig's replies also lacked the `ref` that billing and the register must give.

**Still open:** orders that all come before a narrow system has grown busy are admitted, and may reach their deadline. `first_flood_test.go` shows it.

**Reviewed.** A second engineer checked the replaced test, and played its workload on the new code. Refusals begin after 10 of its 20 seconds, 550 of
its 2,000 orders are refused, and none fails. By arithmetic its queue would have come to 20 seconds, within the deadline, so that is the cost above and
not only a wrong test: the hospital is refused before any order is sure to fail. The successor is stricter about failures, but had nothing on a
hospital whose own orders are mixed. `TestAShortQueueAtASystemThatFewOrdersNeedGetsNoneRefused` keeps the old demand for the first nine seconds.

A third engineer ran the new test without the fix, and it failed with 1,328 orders. Without the fix, none of the old test's orders is refused or fails, so that test is kept as
[N61](N61-burst-served-in-time-is-refused.md).
