# N110. An order for a ward that the tables lack got the AA of an order at another cabinet

**Showed** in the review of [N16](N16-refusal-hides-a-record.md). Order o1 had dispensed at c1, and its record had no digest. A message under that id for the unlisted ward 9W, or
for the cabinet c2, got AA or 200, though nothing left there. It was then kept as that door's sending, so the true resend, for c1's own ward, was refused as taken.

**Cause.** N16's fix left an unlisted ward out of the comparison. That was a guess that the ward had once stood for the record's cabinet.

**Fix.** The exception is deleted. An unlisted ward is read as it would be with no tables, as a drug and a patient are, and must equal the record's cabinet.

**Test.** `TestAnOrderForAWardThatTheTablesLackDoesNotPassForTheOneAtAnotherCabinet`, at each door.

**Tests replaced.** HL7's `TestAResendWithNoDigestIsKnownByItsRecordThoughTheTablesLackItsNames` expected AA for the ward 4E where no table said that it was c1, which was the
bug. Its resend now names c1, and it also wants AE for another cabinet.

**Cost.** A dropped ward is part of what N16 leaves open: the resend of a record with no digest gets AE or 422, with the warning.

**Reviewed.** A second model checked the replaced test. It refuses all that it did, and one more. It no longer sent a listed ward's name together with a drug or a patient that the tables lack, so that case was put back, and holds.
