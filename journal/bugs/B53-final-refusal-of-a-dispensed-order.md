# B53. A resend under a revoked token got a final AE

**Showed.** An order got AR, its token was revoked, and its dose left. The unchanged resend got AE `unauthorized`, with no warning.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** A refusal of the sender was answered as one of the order.

**Fix.** It gets AR, which HL7 gives to failures that are not the content's. After AE, a sender that reads only MSA-1 would order again. The sentence, and that of `forbidden`, says that an earlier sending may have dispensed, whether or not there is a record.

**Weighed.** AE for a token that the cell never knew. That would tell a stranger which tokens were once good, and a JWT or a certificate can't be told so. `forbidden` stays AE: a token's rights never change, so an unchanged resend can't come to it.

**Cost.** A sender with a wrong token holds up its queue until a person mends that, where it used to drop each order.

**Test.** `TestOnlyTheHospitalsOwnOrderingTokenPlacesAnOrder`, which now asks for AR and fails on 3db4aa1d.
