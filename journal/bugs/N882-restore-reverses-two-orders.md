# N882. A restore put two dispensed orders in the opposite order

**Found** by an independent model's test of the operator's tools, as a worse form of what N530 admits. A hospital moved away and back in the lost time, and both cells were restored.
A patient's second dose then had a lower position than the first, whose dose its `daily_total` counted.

**Cause.** The replay showed all of the cell's own orders first, so that they kept their positions, and then those of other cells.

**Fix.** A hospital's forgotten orders are split into stays, where the cell in their calls' ids changes over time. The stays are replayed in turn.

**Cost.** An order from after the hospital's return now takes the next free position, as those of the other cell do.
So `cell`, `moves` and `position` still change in such records. To keep them, a replay would have to rebuild the forgotten moves themselves. [N530](N530-kept-order-takes-a-free-position.md) later did that.

**Test.** `TestOrdersKeepTheirOrderThoughTheirHospitalsMovesAreForgotten`.
