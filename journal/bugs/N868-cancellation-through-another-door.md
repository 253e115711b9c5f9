# N868. One sender's bare cancellation stops another's order that came through another door

**Showed.** CPOE placed `urn:cpoe|1001` over FHIR. THEATRE's HL7 order 1001 was refused as taken, and THEATRE withdrew it with only an MSH and an ORC. That got AA, and CPOE's order failed. With a PID it gets `other_order`.

**Found by** an independent model's test of the doors' fixes. 3db4aa1d has it too.

**Cause.** Each door has its own names for a sender, so `areOfTwoOrders` compares none across doors unless both have a namespace.

**Not taken.** To have a cancellation of another door's order name the patient or the namespace. An honest bare cancellation has the same bytes, and would be refused while its dose leaves.

**Fix.** The cell keeps THEATRE's refused order beside the id. A cancellation that surely means that one, and only may mean CPOE's, is refused: see [the names of an order](../names-of-an-order.md). If the order was sent through several doors, one sending that it surely means is enough.

**Cost.** It waits for `upgrade`. The first refusal of each other sender under an id takes a slot, up to four.

**Test.** `TestABareCancellationStopsAnotherDoorsOrderUnlessItsSendersOwnWasRefused`. It replaces an expected failure that left out THEATRE's refused order, and so asked for the honest cancellation to be refused too.

**What is left is no bug.** If its sender's own order was never refused, a bare cancellation still stops another door's order of that id. An id belongs to its hospital, and the promise is to refuse a cancellation that names another patient or namespace. This one names neither, and has the same bytes as an honest one, which the test above demands be obeyed.
