# N1303. FHIR could not cancel by a filler's number alone

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cancellation with only the order's FILL identifier got 422. A put to `?identifier=urn:FILL|F` got 200. Both doses left.

**Cause.** The rule that such a number names no new order was applied to cancellations. And each number in a URL was taken for a placer's.

**Fix, in part.** A system outweighs the type, if it is that of the order's second number and not that of its id. So the put now stops the order. `TestAURLFindsASecondNumberOnlyByItsOwnSystem` holds that.

**Tried, and taken out.** To let a lone filler's number be a cancellation's id, and to give no type to a URL's number that has a system.
An independent model's test showed that the first stops an innocent order whose id is that number. The second stopped one that has it as a filler's number with no system.
A fix needs a cancellation that has no id at all.

**Still open.** The lone FILL identifier gets 422. `testdata/known-bugs/run N1303` shows it.

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
