# N212. Doses left up to half a second after their deadline

**Showed.** With a deadline of 5 s and the cabinet away for 7 s, 8 or 9 doses left 5.05 to 5.44 s after their own call to the formulary. Their records said so, and no answer was wrong. The storm's rule allows 5 s, so no run had seen it.

**Found by** the model that checked the promises, with real processes.

**Cause.** A cell adds half a second to the deadline, so that no order fails early though its admission was dated by a time that lagged ([A14](A14-early-deadline.md)). The vote for the dose carried that longer deadline too.

**Fix.** From library 2 an order's failure is *decided* as soon as its deadline may have passed, and it *ends* half a second later, once that surely has (`failsTooSoon` in `engine/deadline.go`).
A decided task holds no claim and makes no call, and late proof about it is an incident like any other. The state that was thought to be missing was there all along: under `total` a decided task waits for its turn to end.

The first draft still let a late probe demand half of the *longer* deadline of the next. With a deadline of half a second no order had that, and the probation never ended. Seed 192114252584057 showed it.
By reading, admission made the same mistake. `TestAFirstFloodFailsNoOrderThoughAnOutageFollows` led us there, but it failed only because its cell lacked the half second that every real cell adds. It passes without the change to admission.
`TestNoOrderIsAdmittedForTheTimeThatIsAddedToTheDeadlineForLag` has a deadline of 3 s, and then fails 4 orders of 32. Writing it showed [N1460](N1460-full-queue-and-a-short-deadline.md).

**Cost.** An order has half a second less in which to call the cabinet, which matters only with a deadline of a second or two. It reads as `pending` for that half second.

**Tests.** `TestNoDoseLeavesInTheTimeThatIsAddedToTheDeadlineForLag` and `TestAnOrderWhoseDeadlineMayHavePassedHoldsUpNobodyUntilItSurelyHas`. `TestABusyPatientIsServedAtOnceAfterAnOutageThatOutlastsTheDeadline` guards against the first attempt's fault.
Eight of the engine's tests pinned a call in the last half second, and now make it just before that. Two gave the cell a deadline shorter than the allowance, which no configuration can.

## Two earlier attempts failed

1. **The vote left the half second out,** so that in it an order neither failed nor called the cabinet. That went in as 4ba7ed11, and passed 2,500 seeds. But an order kept its claim on the patient until it failed, and by then the next was
   in its own last half second. The testing model of that fix showed on real processes that, after an outage just longer than the deadline, a bin with seven orders a second and two doses a patient released nothing for as long as its orders kept coming.
   With the default deadline that lasted 17 s, and failed 107 orders.
2. **Such an order also gave up its claims** as its call was handed back. But it has not ended, so proof that the call was performed after all can still reach it. In the engine it then ended `dispensed` with nothing on the patient's chart,
   where without that change the dose was charted.

Both are worse than the bug, so the first was undone. To fail the order at once brings A14 back. That left only to decide its failure at once and end it later.

**Reviewed.** A second model played the first attempt with real processes. It ended the late doses, and its two tests failed without it. Besides the starved bin, it failed up to 4 orders after a pause of just under half a deadline of 1 or 2 s.
With it undone, the same bin and patient got a dose within 0.2 s of the cabinet's return, also at the default deadline, and the first case showed 7 late doses again. The second attempt was not reviewed.

Another model reran the starved bin and patient after the undoing, at deadlines of 10 and 30 s. Each got a dose 0.1 s after the cabinet's return, and no order of theirs failed over 0.2 s after it. The pauses under a deadline of 1 and 2 s failed none.
That model saw no small and safe fix left, by argument alone. An admission is dated only to within the half second, so there must be a span in which an order neither calls nor fails. If it keeps its claims in that span, others starve,
and it can safely give them up only once its failure is decided, which is the new state named above. To hold back only an order that has nobody behind it should starve nobody, but would leave the bug in every busy bin.
