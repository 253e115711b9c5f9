# N1011. A cancellation by a second number stopped each later dose with that number

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** CA `|F5` stopped `P5|F5`, or was too late for it. A new `P6|F5` then failed as cancelled.

**Cause.** It is stored under F5 before it looks for its order, and went on waiting there.

**Fix.** It reaches a new order by an alias only while no order that it means bears that alias. To go by the order's date would let a fast sender's cancelled order through.

**Cost.** It still holds the id F5 itself, as its AA promises.

**Test.** The row "one has met its order" of `TestAnOrderIsOneUnderEachOfItsNumbers`, which fails without the fix.
