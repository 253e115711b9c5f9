# N861. HL7 released the first of two drugs in two declared systems

**Showed.** `d1^^L^d2^^99RX` released d1, though the vocabulary says that both systems' codes are the formulary's. FHIR refused the like.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Only codes of the first one's own system were read.

**Fix.** All declared systems count as one.

**Weighed.** To prefer a declared code to an NDC before it, as FHIR does. That is documented, and the change would give such a drug another code, and so a fresh daily limit, at the upgrade.

**Cost.** Such a message is refused.

**Test.** `TestTwoCodesOfDeclaredSystemsAreTwoDrugs`, which fails without the fix.
