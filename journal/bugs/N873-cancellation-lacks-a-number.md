# N873. A cancellation that lacks its order's first number stops nothing

**Found** by an independent model's test of the last fixes.

**Showed.** At a site with two fields for an id, a cancellation got AA and the dose left, in three ways. It lacked the placer's number that its order had, before or after that order. Or it had gained one, and overtook its order. A FHIR cancellation did the like once. 3db4aa1d has all three.

**Cause.** [N866](N866-cancellation-that-gained-a-number.md) looks a cancellation's other numbers up among orders' ids. But a new order does not look for a cancellation under its other numbers, and nothing leads from those to an order.

**Fix.** None yet: it is open. The first two ways need that lookup. The third needs each alias stored, as an early cancellation is.

**Cost.** None so far.

**Test.** `cancellation-lacks-a-number.py` is expected to fail.
