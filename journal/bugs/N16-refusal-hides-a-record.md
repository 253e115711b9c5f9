# N16. The resend of an order with no digest was refused after the tables changed

**Showed.** Found while trying to break [A2](A2-resend-after-a-vocabulary-changes.md). An order has no digest if a restore rebuilt it, or if it came through another door. If today's
tables refused its resend, that got AE or 422 and a sentence about the tables, though the dose had left.

**Cause.** A door sent the cell only the id and the digest of an order that it refused, so the record had nothing to be compared with. The cell answered `taken`, and the door
put its own refusal in that answer's place.

**Fix.** A message whose only flaw is a name that the tables lack is now read to its end, and goes to the cell with its fields, as a resend only. An unlisted ward, drug or kind of
patient's number is read as it would be with no tables, and must then equal the record's.
The id, patient, cabinet, drug, quantity and any date and namespace must still agree, so AA says truly that this patient has had this dose under this id.
Any other refusal adds that the id is that of an order which may have dispensed.

**Test.** `TestAResendWithNoDigestIsKnownByItsRecordThoughTheTablesLackItsNames` and `TestARefusalSaysSoIfItsIDHasARecord`, at each door, and
`TestAWardThatTheTablesLackIsNotOverlookedWhereTheTextHasChanged`.

**Tests replaced.** `TestARefusalSaysSoIfItsIDHasARecord` expected the refusal for a dropped ward, which was the bug. It now asks the same of an order control and of a note that
are no longer listed.

**Cost.** A longer text in the ERR, and one more issue in the OperationOutcome.

**Left open at first:** where only the lost tables could say which cabinet, drug, patient or dose the message means, the code is still AE or 422, with that warning. No answer is right there. Take a
rebuilt record of drug `d1`, and a message under its id with the code `4711`, which today's tables lack. If yesterday's gave `4711` for `d1`, it is the resend. If they gave it for
`d2`, it is another dose, which never left. The message, the tables, the record and the action logs are the same in both cases, so AA would be a guess that could drop a dose, and
AR would stop the sender's queue for good. The same holds for a ward, a patient's authority, a unit or a phrase that is no longer listed. To list it again ends the doubt.

**Reviewed.** At first an unlisted ward was left out of the comparison, which gave a false AA: [N110](N110-unlisted-ward-passes-for-a-resend.md). Six subjects with another authority, type or number were each refused.
The replaced test is as strict about the warning. The proof holds for what is kept today, and a second model weighed keeping more. To keep old tables does not say under which
of them a forgotten message was read. To put the digest in the cabinet's request breaks the contract, whose requests are checked field by field. To put it in each call's id would
change what every shim, log and reconciliation goes by, and do nothing for another door's record. That risks more than a refusal which warns, so none of them was built.

**Closed** by a third answer, AR or 503 with the name to list again: see [resends](../resends.md). The reproduction wanted AA, which would be a guess. It is replaced by
`TestOnlyTheLostNameCanTellWhetherAMessageIsAResend` and its FHIR twin, which want AR, then AA once the name is listed, and AE for a cancellation, another date or a course.
The tests that wanted AE for an unlisted ward, drug, patient or note now want AR there, never AA, and `taken` once the ward is listed for another cabinet.

**Second review.** A second model found the replaced tests as strict: each names the exact answer, none allows AA where the old one forbade it, and the dose count is still checked. They fail without the fix. It closed the cases that were left: [N361](N361-final-answer-where-none-can-tell.md).
