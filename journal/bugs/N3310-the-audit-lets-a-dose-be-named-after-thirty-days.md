# N3310. The audit lets a dose be named after thirty days

**Open,** in the check. The product does as its manual says.

**Found by.** The simulator: `unidose-lab sim --visits --seed 29643947399925`.

**Showed.** `wrong_effect`, for a return and a waste that had the effect `none`.

**Cause.** The run keeps records for a century, and its cell was off for 40 days in all before it admitted the two. A dose can be named for 30 days (`accountLasts`). `checkEffect` asks only `mayHaveExpired`, which knows the retention alone.

**Fix to try.** Give the audit the manual's 30 days, and have it demand `none` after them.
