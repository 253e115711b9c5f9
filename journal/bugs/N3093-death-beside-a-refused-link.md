# N3093. A Patient's death was not made beside a refused link

**Found** by an independent test of the fixes to the doors.

**Showed.** The answer was 422, and the prescriptions stayed active.

**Cause.** FHIR made no notice of a resource that had any problem.

**Fix.** The death is read and made first, and the refusal says so.

**Test.** `TestADeathIsMadeThoughALinkBesideItIsRefused`.
