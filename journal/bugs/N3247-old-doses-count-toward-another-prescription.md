# N3247. A restore counted an expired course's doses toward another patient's prescription

**Found** by an independent test of the fix of [N3042](N3042-restore-forgets-a-courses-older-doses.md), which caused it.

**Showed** with no recent backup, when a prescription's id was used again after it had expired. The new patient's first dose was rejected as `course_complete`.

**Cause** A replayed dose was counted under its prescription's id, with no look at whose that was.

**Fix** A tally that a replay fills with no terms keeps its latest dose's patient and drug. Terms for another drug, or for another patient and with a later start, begin afresh.

**Left** The old doses still count if the id is reused for the same patient and drug, or if the new course has a replayed dose of the same drug. Each old dose also holds its order's id for another retention.

**Test** `TestAnExpiredCoursesDosesDoNotCountTowardAnotherThatHasItsID`.
