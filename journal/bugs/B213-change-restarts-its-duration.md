# B213. A change with no start restarted its duration

**Found** by an independent test of a0470668.

**Showed.** An XO gave five more days to a five-day course that had ended.

**Cause.** Each message's date was its start.

**Fix.** Such terms keep the start of the latest that gave one, in whatever order they come, and their duration counts from that. FHIR's `boundsDuration` had the same fault.

**Test.** `TestAChangeWithNoStartKeepsItsCoursesInAnyOrder`, `TestAnUpdateWithNoStartDoesNotRestartItsDuration`.
