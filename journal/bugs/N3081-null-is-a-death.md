# N3081. A null in a Patient was a death, and one in an Encounter hid its discharge

**Found** by an independent test of the fixes to the doors.

**Showed.** `"deceasedDateTime": null` stopped a living patient's prescriptions. `"partOf": null` made a discharge do nothing.

**Cause.** Both were judged by being there.

**Fix.** A death needs a plausible date or `true`, and `partOf` must name something.

**Test.** `TestWhatTheEndOfAnEncounterStops`.
