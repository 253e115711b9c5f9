# B52. A message that was partly stored got CR, and no application ACK

**Showed.** In enhanced mode, a DC that was too late came with an NW. The message got CR and nothing more, and the NW was dispensed.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** CA needed every order to be stored, and a final refusal never is.

**Fix.** In HL7, CE and CR say that the message was not accepted. So a message gets CA once all of it is stored but for cancellations that are refused for good. The second ACK has those refusals.

**Weighed.** To count `too_late` as stored. A lone DC would then get CA, and a sender with MSH-16 `NE` would never learn that it was too late. Such a sender still gets CE or CR with the ERRs, for the same reason.

**A wrong first fix** gave CA to any message that was partly stored, even beside an order that was `taken`. The outsider's checker rightly objected: CA promises that every new order is stored. Such a message gets CR and then CE again, with an ERR for each order that did not dispense.

**Cost.** None.

**Test.** `TestALateCancellationDoesNotKeepItsMessageFromCA`, which fails on 3db4aa1d.
