# N142. While the formulary hung, orders failed as `deadline`

**Showed.** In the simulator, with a hung formulary and a deadline of 5 s, 12 of 20 orders failed as `deadline` and not as `formulary_unavailable`. With 30 s, 3 of 20 did, all of them among the last four.

**Cause.** On probation the oldest order that waits makes the next call. In a long hang that is an order whose deadline is about to come, so its call was not yet in doubt.
An order was blamed on a system only if it had a call in doubt there, or was waiting to make one.

**Fix.** A late order that has a call out is judged as one that waits to make it is (`overdue` in `internal/core/engine/tick.go`).
So a system that is only slow with a burst is still not blamed ([N93](N93-healthy-system-blamed-after-a-stall.md)).

**Test.** `TestAnOrderThatProbesAHungFormularyJustBeforeItsDeadlineFailsInItsName`.

**Cost.** None but the format, which is 10. The same orders fail, at the same moment.

**Reviewed.** A second model let the deadline pass for an order whose formulary call was out: in a stall, with an epoch that was draining, with one that had been reopened, and with a formulary that was just back. Each failed as `deadline`,
as did the order beside it. An order whose cabinet call was out stayed in doubt, and in the 1,200 runs of N148's review no order failed whose dose had left.
