# N868. One sender's bare cancellation stops another's order that came through another door

**This is open.**

**Showed.** CPOE placed `urn:cpoe|1001` over FHIR. THEATRE's HL7 order 1001 was refused as taken, and THEATRE withdrew it with only an MSH and an ORC. That got AA, and CPOE's order failed. With a PID it gets `other_order`.

**Found by** an independent model's test of the doors' fixes. 3db4aa1d has it too.

**Cause.** Each door has its own names for a sender, so `areOfTwoOrders` compares none across doors unless both have a namespace.

**To try.** Have an HL7 or FHIR cancellation of the other door's order name the patient or the namespace. No attempt has been made. It has two traps.
An honest bare cancellation through the other door has the same bytes, and would be refused while its dose leaves, so senders need an upgrade step.
And `isOtherThan` refuses if any sending contradicts, so an order that was sent through both doors could take a bare cancellation at neither. The sending through the cancellation's own door should decide alone.

**Test.** None yet. It would be a row of `TestACancellationStopsOnlyItsOwnSendersOrder`: `{"", "||fhir|", false}`.
