# N3091. A prescription's resend was refused after the upgrade

**Found** by an independent test of the fixes to the doors.

**Showed.** A standing order, or a FHIR course with no refills, got "other terms at the same as_of".

**Cause.** B169 and B170 read the same bytes as other terms.

**Fix.** For terms of format 13, today's reading of just those two replaces the old.

**Test.** `TestAResendMendsWhatFormat13MisreadOfIt`.
