# N3020. The events tell of one dose as two

**Found** by an independent test of the work that followed a0470668.

**Showed** when a call was wrongly resolved as never performed, and `reconcile` corrected that before the next attempt. The feed had an incident with `extra_dose`, and then a `released`, so the EHR charted 4 units for 2.

**Cause** The event was a copy of the incident as it was raised. The order took that reply as its own only afterwards.

**Fix** An amendment is told once no task can take it. See [the design](../telling-an-incident.md).

**Test** `TestADoseThatItsOrderMayYetTakeIsToldOnce`, each row of `TestEachRefIsOnePerformanceHoweverPartialItsReplies`, and the simulator's followers.
