# B194. `forward` gives `Patient/` as the patient's authority

**Fixed.** An independent test of a0470668 found it. Of the vocabulary's authorities, only those with a colon were known as FHIR's. The prefix now is too.

**Test.** `TestTheAuthorityInHL7IsNoneOfFHIRs`.
