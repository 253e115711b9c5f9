# N282. A cell whose every order failed looked well

**Showed.** On a real cell with its cabinet killed, and 36 orders a second sent with `Prefer: wait=0`. The console showed 35 orders a second, a median wait of 120 ms where it had been 332, and "Nothing needs a person".
The alert's counter saw none of the 152 failures that `status` reported.

**Cause.** The rate was the slope of the last position, which a failed order takes too. A failed order's wait ended at the formulary's reply. Failures were counted only as answers at a door.

**Fix.** The engine counts each end in its saved state: see [the decision](../what-is-now-known.md). The same run then showed 0 served, 36 failed a second, no wait, and a red banner.

**Tests.** `TestEachEndIsCountedOnceWhoeverAsksAndThroughARestart`, `TestOrdersThatFailAtOnceDoNotShortenTheWait`, `TestAFailureIsNotCountedAsAShortWait`,
`TestACellThatServesStillShowsItsTroubleOnEveryPage`, and a case in `deploy/alerts_test.yml`.

**Reviewed.** A second model killed the formulary's shim under load, in a second cell. The console showed 0 served and 26 failed a second, and its banner named the formulary.
