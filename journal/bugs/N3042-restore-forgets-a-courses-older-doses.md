# N3042. A recovery with no recent backup forgot a course's older doses

**Found** by an independent test of a0470668.

**Showed** on empty disks, with whole logs. A prescription whose dose was older than the retention showed `doses: 0`, and another left too soon or past `max_doses`.

**Cause** The replay passed over every line from before the retention. A course counts for up to 366 days.

**Fix** `Recovery.Outlasts` names the calls that still count. Their forgotten tasks are replayed if the logs have all their calls, so that they make none. Otherwise `unfence` refuses, with the sign `outlasting`.

**Left** Nothing shows that the cabinet's log begins after a course did, so the runbook says how far back to go. See also [N3240](N3240-gaps-in-the-recount-of-old-doses.md).

**Test** `TestACoursesDoseFromBeforeTheRetentionCountsOnceWhicheverBackupIsRestored` and `TestACoursesOldDoseIsNeitherBilledAgainNorForgottenIfItsBillWasRotatedAway`.
