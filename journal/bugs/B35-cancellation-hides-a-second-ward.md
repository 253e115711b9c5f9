# B35. A cancellation hid the segments after it

**Showed.** `PV1 c1, ORC DC, PV1 c2, ORC NW` got AA, and the dose left c1. An MRG or a DSC after a cancellation passed too.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Those segments fell in the cancellation's group, where nothing is read.

**Fix.** The cancellation is made, and the message's new orders are refused, if its group has a PID, PV1, MRG, DSC or ADD, or repeats a segment of the head that the site reads from. Resends still get their records.
A cancellation with a malformed id, or of a forbidden hospital, now also keeps its message from placing orders.

**Weighed.** To send the dose to the later ward. HL7's grammar has no such message, so that would be a guess.

**Cost.** None.

**Test.** `TestAFlawedMessageMakesItsCancellationsAndPlacesNothing`, which fails on 3db4aa1d.
