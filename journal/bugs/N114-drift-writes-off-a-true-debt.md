# N114. Drift in a long absence wrote off a true debt

**Showed.** In a review of [N68](N68-false-debt-holds-time-back.md), and then in a test. Two replicas were down for three days, and one of the other three stood still for two hours. It jumped back
as the two returned, each 13 s short by drift. A dose's day ended two hours early, with one wrong machine.

**Cause.** A trio's whole account was written off if one of it returned 10 s short, however long it had been away. So drift condemned the right trios.

**Fix.** A machine may also be short by a thousandth of its absence, which is what the slew allows for drift (`engine/trio.go`).

**Test.** `TestDriftInALongAbsenceDoesNotWriteOffATrueDebt`.

**Cost.** After a long absence, a false debt must be that much larger than the stop before it is seen to be false.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third played 120 cases: absences of 6 hours to 6 days, drifts from 900 parts in a million slow to 200 fast, and a machine that stood still for a minute to two hours. With slow counters no dose's day ended early.
Where both returning counters had gained and the third jumped forward in the same tick, it ended early, by no more than their gain. That takes three counters that are ahead at once.
