# N3080. A resumption lifted its course's count and end

**Found** by an independent test of the fixes to the doors.

**Showed.** An RL that repeated only the dose and the frequency let a finished course release again.

**Cause.** B159's fix set all of its terms, and silence meant no limit.

**Fix.** A resumption keeps the count and the end of the latest terms that gave them, in whatever order those come.

**Test.** `TestAResumptionLiftsNoLimitThatItDoesNotGive`.
