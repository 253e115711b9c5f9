# N1009. A cancellation after a hold left it a hold

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). 6b4191c7 has it too.

**Showed.** An order was held and then discontinued. Its resend with one more number was dispensed.

**Cause.** The cancellation passed for a repeat of the hold.

**Fix.** It clears the mark, and keeps the first signature, which the record shows.

**Cost.** None.

**Test.** The row "unless it was then cancelled" of `TestAnOrderIsOneUnderEachOfItsNumbers`, which fails without the fix.
