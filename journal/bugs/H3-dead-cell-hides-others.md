# H3. One dead cell kept the Go client from learning that another cell's orders had ended

**Showed.** `dead-cell-hides-another-cells-billed-orders.py`. With 80 deferred orders in a dead cell, the client never heard of five that another cell had billed.

**Cause.** All cells shared 64 places for asking after deferred orders, and a place was held through endless resends.

**Fix.** Each cell has its own places, and one is held for one round. So an order whose hospital has moved away from the dead cell gets its turn too.

**Test.** `TestADeadCellsDeferredTasksHoldUpNoOtherCells`.

**Cost.** None.

**Reviewed.** A second model read how places are taken and given back, ran no further case, and found nothing.
