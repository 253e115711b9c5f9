# N15. One replica's wrong clock gave a good JWT a final 401, or took an expired one

**Showed.** Found while looking for other cases of [S13](S13-good-jwt-refused.md). A replica whose clock was ahead took a good JWT for expired, and one that was behind for not yet valid.
The latter also took an expired JWT for that much longer.

**Cause.** A JWT's times were judged by that machine's clock alone.

**Fix.** The machine's refusal is final only if the cell's time agrees. Otherwise the answer is 503, and the client goes to another replica. And whatever the machine says, a JWT
is refused once it has expired both by the cell's time and by the majority of the clocks, as an order's date is. The cell's time alone would not do: while that is ahead of
the clocks, it would turn every short-lived JWT away. A replica that is out of touch has only its own clock, but can neither read nor admit until it is back in touch.

**Test.** `TestOneMachinesClockDoesNotRefuseAJWTForGood` and `TestAReplicaWhoseClockIsBehindTakesNoExpiredJWT`. The second is ported from `slow_clock_jwt_test.go`, whose log
did not give the majority's time.

**Cost.** An expired JWT gets 503 from a replica that is out of touch, as an expired token does, or while the cell's time lags.

**Reviewed.** A second model read the check, with a JWT that is remembered and one that is not, and found nothing. The ported test is as strict.
