# O3. A burst failed orders at a healthy formulary

**Showed.** `burst-fails-orders-at-healthy-formulary.py`: 12,418 of 26,917 orders failed as `formulary_unavailable` before their deadline, and none got 429.

**Cause.** A call's time ran while it waited for a socket, so it went into doubt. The failed orders' calls stayed in the queue, ahead of later ones.

**Fix.** The window and the 429 of [O1](O1-cabinet-called-late.md).

**Test.** `TestAFloodAtANarrowSystemIsRefusedInTimeAndStarvesNoOtherHospital`. The reproduction holds, with all 26,917 served.

**Cost.** As for O1.

**Reviewed.** A second model read it with O1, and found nothing of its own.
