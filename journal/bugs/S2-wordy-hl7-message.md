# S2. One HL7 message from a stranger took a core for minutes

**Showed.** `hl7-message-takes-the-processor.py`. A message of 250 KB still had a core after 10 s, with a token or with none.

**Cause.** A stranger's whole first order was read, for the trail. A unit's first wording was read again for each other one, the drug for each RXO,
and the shared segments for each of 64 orders.

**Fix.** The segments that will be read are added up first, and the others are dropped before any order is read. Of a stranger's order only the
hospital, the id and the patient are read. The rereading of a unit, a drug and an identifier's type is gone.

**Test.** `TestAMessageWithTooMuchToReadIsRefusedUnread` and `TestOnlyTheNamesInAStrangersShortOrderAreRead`.

**Cost.** A message gets `too_long` if over 8 KiB would be read for an order, or over 64 KiB in all. A stranger's order that is too long is in no
patient's trail.

**Reviewed.** A second model timed twelve messages that are within the bounds, and ten FHIR bodies. The worst took 0.2 s, nearly unpaid: see
[N14](N14-many-parts-unpaid.md). The bound also refused a resend ([N17](N17-too-long-for-a-resend.md)).
