# N1585. An order's second number expires before its record

**Open. Found** as a lead by an independent model's test of the clients and connectors, and shown by a test of the HL7 door on a real engine. It was not played on real processes.

**Shows.** `P|F` waits for half a retention, and is then dispensed. A retention after its admission, DC `P|` gets `too_late`, and DC `|F` gets AA.
The gap is as long as the order waited: usually under a second, but hours after an outage of billing. An order that is in doubt for a whole retention would not be stopped.

**Cause.** [A name's entry](../names-of-an-order.md) is kept from the order's admission, and the record from its end.

**Not tried.** To file the entry again as the order ends, and while it waits. That changes what the engine stores for every order with a second number, and wants more testing than there was time for.

**Reproduction.** `testdata/known-bugs/run N1585`.

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
