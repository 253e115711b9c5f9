# N1007. A second number was taken to have the id's assigner

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** A FHIR cancellation repeated its order's identifier, and had gained a placer's number with another assigner. It got 200, and the dose left.

**Cause.** An alias had its own namespace, but not its own assigner.

**Fix.** An alias has no assigner. To store one for each would triple the names' bytes, for a number that the patient and the kinds already guard.

**Cost.** None.

**Test.** `TestARenumberedRequestIsItsOrderAsAResendAndAsACancellation`, which fails without the fix.
