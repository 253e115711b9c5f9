# B214. A discharge with no zone spared recent prescriptions

**Found** by an independent test of a0470668.

**Showed.** West of UTC it got AA, and was stored five hours early.

**Cause.** Its time was read as UTC.

**Fix.** It is still made, and gets AR, which names `time_zone`. A sender whose MSH-7 is within half an hour of the replica's clock keeps UTC, and gets AA as before.

**Test.** `TestADischargeWithNoZoneGetsAAOnlyFromASenderThatKeepsUTC`.

**Cost.** A later test (N3094) showed that such a sender's feed stalls once a discharge is half an hour late, until `time_zone` is set. Nothing in the message tells a late sender in UTC from a prompt one to the west, so the manual and the changelog ask every feed with no offsets for that setting.
