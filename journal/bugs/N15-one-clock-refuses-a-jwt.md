# N15. One replica's wrong clock gave a good JWT a final 401

**Showed.** Found while looking for other cases of [S13](S13-good-jwt-refused.md). A replica whose clock was ahead took a good JWT for expired, and one that was behind for not yet valid.

**Cause.** A JWT's times were judged by that machine's clock alone.

**Fix.** The refusal is final only if the cell's time agrees. Otherwise the answer is 503, and the client goes to another replica.

**Test.** `TestOneMachinesClockDoesNotRefuseAJWTForGood`.

**Cost.** An expired JWT gets 503 from a replica that is out of touch, as an expired token does, or while the cell's time lags.

**Still open:** a replica whose clock is behind takes an expired JWT for that much longer. To let the cell's time refuse it would turn every
short-lived JWT away for as long as that time is ahead. `slow_clock_jwt_test.go` shows it.

**Reviewed.** A second engineer read the fix, and wrote the test of what is still open. Nothing else was found.
