# N1010. A second early cancellation under one id got AA and was not kept

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). 6b4191c7 has it too.

**Showed.** DC `205|310` and DC `|205` each overtook an order of one patient. The second's order, `100|205`, was dispensed.

**Cause.** An id kept one set of particulars. My first version replaced it if the second had an alias, which lost the first's.

**Fix.** The id keeps each wording, and an order is held against them all. A tenth is refused.

**Cost.** Each new wording takes a slot.

**Test.** The row "two early ones share an id" of `TestAnOrderIsOneUnderEachOfItsNumbers`, which fails without the fix.
