# B158. A lowered dose beside a hold was dropped with AA

**Found** by an independent test of a0470668.

**Showed.** A damaged XO with ORC-5 HD lowered 4 tablets to 1, and got AA. After the resumption, 4 left.

**Cause.** The refusal was added to the answer only if a whole ORC group had been left out. FHIR likewise dropped the terms beside `on-hold` that it could not read.

**Fix.** A hold whose terms may be new, and were not set, is made and answered with a refusal that says so. That covers a plain HD that restates its order, and FHIR.

**Test.** `TestNoMessageGetsAAWhileItsStricterTermsAreDropped`, `TestAPrescriptionIsHeldResumedChangedAndStopped`.
