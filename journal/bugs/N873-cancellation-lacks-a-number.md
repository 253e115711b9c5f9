# N873. A cancellation that lacks its order's first number stops nothing

**Found** by an independent model's test of the last fixes.

**Showed.** At a site with two fields for an id, a cancellation got AA and the dose left, in three ways. It lacked the placer's number that its order had, before or after that order. Or it had gained one, and overtook its order. A FHIR cancellation did the like once. 3db4aa1d has all three.

**Cause.** [N866](N866-cancellation-that-gained-a-number.md) looks a cancellation's other numbers up among orders' ids. But a new order does not look for a cancellation under its other numbers, and nothing leads from those to an order.

**Fix.** It was first left open, since it needs state. Now each number of an order, and of a cancellation that has no order, is claimed in the log: see [the names of an order](../names-of-an-order.md).
The same search found a double dose, which is fixed too: an order that was resent without its placer's number was placed again.

**Cost.** It waits for `upgrade`. Each such number takes a slot.

**Test.** `TestAnOrderIsOneUnderEachOfItsNumbers`, whose rows from library 2 fail at library 1, and `TestASecondNumberNamesAnOrderUnlessItIsGivenAsAnID`. `TestAnAliasMovesWithItsHospitalAndIsShownToNobody` covers moves and exports.
