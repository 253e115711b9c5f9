# N1582. Before `upgrade`, a second early cancellation was refused

**Found by** an independent model's test of the operator's tools.

**Showed.** A cell of 3db4aa1d was rolled, and not raised. An order that had yet to come was cancelled through HL7, and then through FHIR. The second got 422, where the old build gave 200.
So did one that had gained a number. The first still stopped the order.

**Cause.** A cancellation's last particular has [all its names](../names-of-an-order.md). Library 0 compares each particular of two cancellations as it is spelt.

**Fix.** At library 0 the names are not stored. They are still used to find an order under another of its numbers (`Withdrawal.Unstored`).

**Weighed.** To leave them out altogether: a cancellation that has gained a number would then miss its order until `upgrade`. To compare otherwise: the old builds apply the same log.

**Cost.** An early cancellation from library 0 has no names after the raise, like one that 3db4aa1d stored.

**Test.** The case `and is taken in either form` of `TestAnOrderIsOneUnderEachOfItsNumbers`. On real processes the first case now gets 200.
