# N874. After a change of naming, a refused order's cancellation stops an older order

**Found** by an independent model's test of the last fixes.

**Showed.** Order 1002 waited, named by ORC-2. The site changed to ORC-3. The same patient's next order had 1002 there, and was refused as taken. Its cancellation stopped the first.

**Cause.** `renameIfPlaced` asks which naming placed a record only if the former name has one too.

**Fix.** An order keeps the field that its id came from, and a cancellation also carries the number that each former naming gives it. The two then differ in ORC-2, so they are of two orders: see [the names of an order](../names-of-an-order.md).

**Weighed.** To refuse whenever a former naming placed the record, as was first proposed. But a sender may have moved its number to the new field, and its true cancellation would be refused.

**Cost.** It waits for `upgrade`, and holds for the orders that this build has read.

**Test.** `TestACancellationFindsItsOwnOrderAcrossAChangeOfNaming`.
