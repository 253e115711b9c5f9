# B169. A standing order was stored already ended

**Found** by an independent test of a0470668.

**Showed.** With no end, and a start 400 days ago, it was `active` and gave no dose.

**Cause.** Its 366 days counted from its start.

**Fix.** It lasts at least 183 days from its `as_of`, and its start is moved up to fit. A full year would move the start of every prescription that was written after it began, and a discharge goes by that. An AA remarks on terms that have ended.

**Test.** `TestAStandingOrderThatBeganLongAgoStillRuns`.
