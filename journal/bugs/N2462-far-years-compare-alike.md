# N2462. Terms that ended a thousand years before their start got 200

**Cause.** Every time after 2262 is stored as the last nanosecond, so any two of them were zero days apart. No dose could leave under such terms.

**Fix.** Such an `end` gets 400. `TestBadTermsAreRefusedByName` has the case.
