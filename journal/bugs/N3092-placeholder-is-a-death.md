# N3092. A placeholder in PID-29 was taken for a death

**Found** by an independent test of the fixes to the doors.

**Showed.** An A08 with 99991231 or 19000101 there stopped all of a living patient's prescriptions.

**Cause.** K5's fix took any date that parsed.

**Fix.** With no PID-30, the date must be from 2001 on, and not still to come. A death in an update is also no longer dated by PV1-45, which may be an earlier stay's.

**Test.** `TestWhatEachDischargeStops`.
