# B42. An order was admitted up to 5 minutes after its end

**Showed.** A dose whose hour had ended 200 s before got AA and left, if its ORC-15 was that same end.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** The 5 minutes for a dose that starts and ends at once went by the latest of all starts.

**Fix.** They are not given if whoever gave the end also gave an earlier start. That covers a pharmacist's start at the prescriber's end too. The old rule is kept for the resends of earlier builds' records.

**Weighed.** To test only the overruling start. The pharmacist's case would have stayed.

**Cost.** None.

**Test.** `TestOnlyADoseThatEndsAtItsOwnStartGetsFiveMinutes`, which fails without `isGivenAtAMoment`.
