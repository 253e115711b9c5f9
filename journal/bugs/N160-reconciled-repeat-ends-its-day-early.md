# N160. A second release that `reconcile` found counted from the first

**Showed.** In a review of [N152](N152-second-release-counts-from-the-first.md). The cabinet performed one call id twice, 19 hours apart, and the replay had a log that was copied before the second.
`reconcile` with the whole log raised the incident, but the dose stopped counting five hours after it had left.

**Cause.** Only a replay told the cell the time of a call's last line.

**Fix.** Both commands take it from the same place (`findings.add`). A repeat whose line has no time counts from when it is found.

**Test.** `TestASecondReleaseUnderTheSameIDCountsForItsOwnDayIfReconcileFindsIt`.

**Cost.** The body of `evidence` has the optional field `last_at_us`. If the cabinet's clock is fast, a repeat counts for that much longer, though never from later than it was found.

**Reviewed.** A second model had `reconcile` find a repeat with no time, and one dated far ahead. Each counted for one day from then, and a second `reconcile` did not lengthen that. No test was replaced.
