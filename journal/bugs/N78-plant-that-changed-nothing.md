# N78. A planted violation changed nothing in the record

**Showed.** After `plain-minority` at 89678f9, with the seed 140225, the checker reported that it had missed the plant `failed_by_a_minority`.

**Cause.** The checker's own error. The plant keeps only an order's reads, and makes their final records `failed`. The order that it chose had been read only while it was pending.

**Fix.** It chooses an order whose final record was read (outsider/checker/plants.py). No rule has changed.

**Test.** The plants in that same record, which are now all caught.

**Cost.** None.

**Reviewed.** A second model checked that only the choice of the order has changed. The plant rewrites final records alone, so the old choice could plant nothing. It must still be caught, by the same rule.
