# N1303. FHIR could not cancel by a filler's number alone

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cancellation with only the order's FILL identifier got 422. A put to `?identifier=urn:FILL|F` got 200. Both doses left.

**Cause.** The rule that such a number names no new order was applied to cancellations. And each number in a URL was taken for a placer's.

**Fix.** A lone filler's number stops the order that has it. A URL's number is a placer's only if it has no system.

**Not taken.** To keep such a cancellation for an order that has yet to come. It would take an innocent order's id, and get 200 for an order that has claimed no names ([N1014](N1014-other-numbers-are-not-claimed.md)).

**Cost.** One that meets no order gets 422. Now it does so in a put too.

**Test.** `TestAFillersNumberAloneCancelsTheOrderThatHasIt`.
