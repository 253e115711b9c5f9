# N3082. An outpatient's discharge spared its own visit's prescriptions

**Found** by an independent test of the fixes to the doors.

**Showed.** It got AA when it gave no visit number, only the account's, or the other of a FHIR Encounter's two names.

**Cause.** Terms kept one name, and any other was another visit.

**Fix.** Terms keep a second name. An account counts only if the discharge has no visit number, since visits may share one. With no number at all the answer is AE. A prescription that names only a part of an outpatient's visit is still spared: the end of a part is no discharge, and the manual says to name the whole.

**Test.** `TestWhatEachDischargeStops`.
