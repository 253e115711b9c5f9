# N1002. An override got 401 from the request that admitted it

**Found by** an independent model's second test of clients and connectors.

**Showed.** A pharmacist's token ended while her override waited for the cabinet. She got 401, which says that nothing was admitted, and the dose left.

**Cause.** After its wait the service sends the command again to fetch the record, and passed on that one's refusal.

**Fix.** It then answers with the record that it had when it was admitted, so 202. A cancellation had the same slip while it waited for a redelivery, and now gets 503 there.

**Cost.** None.

**Test.** `TestAnOverrideWhoseTokenEndsWhileItWaitsIsToldThatItWasAdmitted`, which fails without the fix.
