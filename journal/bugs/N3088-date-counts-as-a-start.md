# N3088. A change with no start let another visit's discharge stop its prescription

**Found** by an independent test of the fixes to the doors.

**Showed.** It started tomorrow, had an XO today, and was stopped as today's stay ended.

**Cause.** The XO's date was noted as a start that it had once had.

**Fix.** The start that it keeps is noted.

**Test.** `TestAChangeWithNoStartDoesNotCountAsOneBeforeADischarge`.
