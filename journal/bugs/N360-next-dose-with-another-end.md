# N360. A next dose that differed only in its end got the first one's AA

**Showed.** On real processes, an HL7 order with an ORC-15 and an end dispensed. The same id with an end six hours later got AA, and nothing left. The build before had answered `taken`.

**Found by** the model that reviewed [N244](N244-effective-time-hides-the-start.md).

**Cause.** That fix dropped the end from an order's identity beside any start, so that older records would still match. But ORC-15, ORC-27 and FHIR's `validityPeriod` are starts too, and are the same for each dose of a prescription.

**Fix.** The cell compares the whole period again. After `taken`, the door also reads the message by the older rule of lateness, as it already did for the hash of format 7.
To drop the end only beside the dose's own start was weighed. The cell can't see which kind a start is, and the documents had promised `taken` for another end.

**Test.** `TestANextDoseThatDiffersOnlyInItsEndIsNoResend` and `TestARewordedResendGetsTheRecordWhoseLatenessCountedFromItsLatestStart`.

**Cost.** The older rules stay, as two conditions. A message that agrees in all but its times and numbers is read up to three more times after `taken`.

**Checked** by another model, by reading, and the test demands `taken` for each kind of start. One narrow case is left by design: a record does not say which build made it, so a reworded message with no end passes for the resend of one whose end is just what the older rule of lateness gives.
