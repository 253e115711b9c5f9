# B51. MSA-2 was cut at `^` or `&`

**Showed.** The messages `Q77^1` and `Q77^2` got AA and AE, both with MSA-2 `Q77`.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** The ACK repeated only the first subcomponent of MSH-10.

**Fix.** It repeats the field as it was sent. If the message has other delimiters than the ACK, or a control character there, each part is escaped anew.

**Weighed.** To escape the whole, as `Q77\S\1`. An engine that compares bytes, or components, would not know its own id.

**Cost.** None.

**Test.** `TestAnACKNamesItsMessageByTheWholeControlID`, which fails on 3db4aa1d.
