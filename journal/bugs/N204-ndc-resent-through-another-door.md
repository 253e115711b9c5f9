# N204. A resend through another door was refused as `taken` if its drug was an NDC with hyphens

**Showed.** An order for `0002-1433-80` was dispensed through JSON. The same fields got AE through HL7 and 422 through FHIR, as a different order under that id, and so did the other way round. A sender that then ordered anew would get a second dose.

**Found by** the model that tested the clients and connectors, with real processes.

**Cause.** HL7 and FHIR keep an NDC as 11 digits, and JSON keeps it as it was sent. The chart and the bin's lane went by the one spelling, but a resend was compared letter by letter.

**Fix.** A resend is compared by the spelling that is charted.

**Test.** `TestAResendIsKnownUnderAnySpellingOfItsNDC` fails without the fix. The testing model's script now gets the record at all four pairs of doors.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix, and reran the first case with real processes. An order in each of three spellings at each door was then resent in each spelling at each door, and with three codes that
only look alike. All 162 answers were right, and each dose left once. The resend of an order that a replay had rebuilt was only read.
