# K5. Any merge but A40 got AA and linked nothing

**Found** by a review of the manual's own exceptions.

**Showed.** After an A34, A18, A47 or A24 the patient kept two limits. A13 and A37 got AA too.

**Cause.** Every event but A03 and A40 was passed over.

**Fix.** Merges and changes of id make links, and any ADT may tell of a death. What can't be honoured is refused by name. An MRG that moves an account names another person, so it is refused and not linked.

**Test.** `TestNoADTWithAnotherPatientInMRGGetsAAUnlessItLinksThem`, `TestWhichADTsAreRefused`.
