# N244. A later effective time hid the dose's own start

**Showed.** With ORC-15 set to now, a week's course of 7 tablets left as one dose, and so did a dose whose TQ1-7 was 3 days old. Both were refused without ORC-15.
FHIR released an old `timing.event` beside a `boundsPeriod.start` of now.

**Found by** the model that tested the doors, with real processes.

**Cause.** Only the latest start was kept, and both the length of the course and the lateness were measured from it.

**Fix.** ORC-15 and `boundsPeriod.start` say when the order takes effect, and the dose is due then only if its timing has no start. A course is measured from the timing's start.
An order is refused if that start is over a day before it took effect or was written. An earlier effective time changes nothing. Of two timings the later start still holds, since
the pharmacist may put a dose off. These refusals stop only a new order: it is read to its end, with the same period and occurrence as before, so a resend gets its record even with no digest.

**Test.** `TestALaterEffectiveTimeHidesNeitherACourseNorAnOverdueDose` and `TestLaterBoundsDoNotHideAnOverdueEvent` fail without the fix. Their neighbours show that good orders and resends pass.
The testing model's script now sees both orders refused.

**Tests replaced.** A case of `TestEveryStartAndEndIsCarriedToAdmission` had an ORC-15 that was 24½ hours after TQ1-7, which is the bug. It is now 24 hours, and the old case must be refused.

**Cost.** None.

**Left open at first:** the cell's clock still counts the 24 hours from the later time. So an order that was in time when it was written, and is then held up, can leave up to 24 hours after it took
effect, which is at most 48 after it was due. To end the period sooner is one line, but the period is kept with the record and compared with a resend's. An ordinary order that an earlier build
had dispensed would then be refused as `taken` if its resend's text differed at all, and its sender might order it again. To change that comparison, or to keep a second end, would let two builds
decide one admission differently. The door's own clock would refuse good orders when it is wrong.

**Reviewed.** A model that did not write the fix saw its tests and the first case fail without it, and pass with it. On real processes, 432 HL7 and FHIR timings were sent before and after an upgrade.
Each order that had left got its record when it was resent, also with a changed text, and each that is newly refused is also refused without its effective time. The replaced case is as strict:
it wants the same period, which only ORC-15 can give, and the old case is now among the refusals.
One gap remains, as before the fix: the later of two timings holds even if it is not the pharmacist's. With a start of now in ORC-7, both orders of the first case were still released.

**Closed.** Each author has a timing of their own, and the pharmacist's overrules the prescriber's. Lateness and a course's length come from that one timing. Reading it so showed two more ways
to hide a course: the prescriber's ONCE, and the prescriber's earlier end. Every start and end still bounds the release, so a pharmacist can put a dose off and can't bring it forward.
To take the earliest start of all was tried, and refuses a dose that was put off.

Beside a start, the end is no longer part of an order's identity, so old records still match. With no start it stays: it is then all that tells the 09:30 dose from the 17:30 one, and no rule changes it.
A second stored end would have kept the comparison whole, at the price of a field in every order and of computing the old rule for ever.

The two reproductions are now `TestLatenessCountsFromTheDosesOwnStartHoweverLongItsOrderWasHeldUp` and `TestThePrescribersTimingHidesNothingInThePharmacists`. One case of
`TestEveryStartAndEndIsCarriedToAdmission` wanted the 24 hours to count from ORC-15, which was the bug.

**Second review.** A second model found that dropping the end from the identity gave a false AA, and put it back: [N360](N360-next-dose-with-another-end.md). It found no other way to hide a course or an overdue dose. The tests fail without the dose's own start, without the pharmacist's timing, and if the prescriber's ONCE always counts. The replaced case still wants an exact period that only both fields can give.
