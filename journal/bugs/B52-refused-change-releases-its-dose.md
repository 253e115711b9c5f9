# B52. A message that was partly stored got CR, and no application ACK

**Showed.** In enhanced mode, a DC that was too late came with an NW. The message got CR and nothing more, and the NW was dispensed.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** CA needed every order to be stored, and a final refusal never is.

**Fix.** In HL7, CE and CR say that the message was not accepted. So a message gets CA once any of it is stored and no resend could store more. The second ACK has the refusals. That covers an order that is `taken` beside a new one too.

**Weighed.** To count `too_late` as stored. A lone DC would then get CA, and a sender with MSH-16 `NE` would never learn that it was too late. Such a sender still gets CE or CR with the ERRs, for the same reason.

**Cost.** CA no longer says that every order was admitted. It never said that one dispensed.

**Test.** `TestAMessageThatIsPartlyStoredGetsCAAndThenItsOutcome`, which fails on 3db4aa1d.
