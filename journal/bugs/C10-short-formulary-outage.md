# C10. A short formulary outage failed orders

**Showed.** `short-formulary-hang-fails-orders.py`: a formulary without `settle`, or its shim, hung for 13 s and then answered every call. All 20
orders had failed by then.

**Cause.** A task failed once its read-only call had been in doubt for `timing.call`, about 6 s after it was sent.

**Fix.** It waits until half the deadline, and one `timing.call` more, have passed since the call was bound.

**Test.** `TestUnderTotalOrderingAFormularyCallThatStaysInDoubtFailsItsOrder`. Under `lanes` the wait has since become the whole deadline ([N216](N216-cut-holds-calls-twice-as-long.md)).

**Cost.** An order whose formulary reply is really lost fails after 18 s, and not 6 s. Under `total` the orders behind it wait as long.

**Tests replaced.** That test wanted the failure after twice `timing.call`. It now wants it at the new tick, as exactly.

**Reviewed.** A second model read the new wait against the deadline, and found nothing. The replaced test is as exact.
