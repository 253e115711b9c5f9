# B173. Ordinary FHIR decimals were refused

**Found** by an independent test of a0470668.

**Showed.** A `period` of 6.0 was not Q6H, and 1E+1 was no number.

**Cause.** A schedule's name was built from the number's text.

**Fix.** Both are written out plainly first.

**Test.** `TestOrdinaryWaysToWriteACourseAreTaken`.
