# B170. "No refills" made a FHIR course one dose

**Found** by an independent test of a0470668.

**Showed.** With `count` 20 and `numberOfRepeatsAllowed` 0, the second dose was `course_complete`.

**Cause.** The lesser of the two limits held.

**Fix.** Beside a count or an end, 0 says nothing, as in HL7. Beside only a frequency it is refused, since it could mean one dose or a year's.

**Test.** `TestOrdinaryWaysToWriteACourseAreTaken`.
