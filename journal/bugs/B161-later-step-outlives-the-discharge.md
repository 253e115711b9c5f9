# B161. A taper's later step outlived the discharge

**Found** by an independent test of a0470668.

**Showed.** After an A03 that said "died", a step that was written earlier and started later gave its dose.

**Cause.** A discharge compared only starts.

**Fix.** Terms name their visit, and a discharge may say `died`. See [visits](../visits.md).

**Test.** `TestWhichPrescriptionsADischargeStopsInAnyOrder`, `TestWhatEachDischargeStops`, `TestWhatTheEndOfAnEncounterStops`, `TestFreshSeedsOfVisits`.
