# B162. The end of any visit stopped all of an inpatient's prescriptions

**Found** by an independent test of a0470668.

**Showed.** An A03 for a clinic visit, or a finished Encounter that was `partOf` the stay, stopped every prescription for good.

**Cause.** Neither door read the class or `partOf`, and a patient kept only the latest discharge's time.

**Fix.** A discharge may be an outpatient's, and a part of a stay is none. See [visits](../visits.md).

**Test.** `TestTheEndOfAnOutpatientVisitSparesAnotherVisitsOrders`, `TestWhatEachDischargeStops`, `TestWhatTheEndOfAnEncounterStops`.
