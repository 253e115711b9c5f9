# N222. A dose with a short period was released after its end

**Showed.** An order whose period began 4 minutes ago, and ended 2 minutes ago, was dispensed through HL7 and through FHIR.

**Found by** the model that tested the doors.

**Cause.** Some senders give a single dose the same start and end, which [is taken for 5 minutes](../intake.md). The code stretched every period that was shorter than that.

**Fix.** A period is stretched only if its end is its start, or is given as the minute that holds its start. The integration guide now says so.

**Test.** `TestEveryStartAndEndIsCarriedToAdmission` has four more cases, of which two failed. On real processes both doors now refuse the order as expired.

**Cost.** A sender that gives a period of a few seconds must send the order within it.

**Reviewed.** A second model reran the first case on real processes at both doors, and saw the two new cases fail with the fix taken out. The older cases are
unchanged. Through HL7, an end equal to the start, to the second, to the minute or in another zone, was taken after 2 minutes. One to the second was refused
after 6, as was a period of one second that had passed. No fault showed. By reading, an end given as an hour or a day is also stretched if the start is in its
last minute.
