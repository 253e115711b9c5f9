# N77. A short pause in the middle of a turn put the cell's time ahead

**Showed.** From reading [X1](X1-stale-time-in-a-turn.md)'s fix, and then in a test. The leader read its clock, was paused too briefly to lose the lead, and then read its sockets. Its next tick was ahead by the
pause, until the cell had waited that out. Where stalls have lengthened the timeouts, that can be more than the 500 ms that a deadline allows for.

**Cause.** A heartbeat was dated by the beginning of the turn, which was before it had been sent. So the pause passed for a lead of every peer's clocks.

**Fix.** A replica takes its peers' readings when it flushes, by a time that is no older than any of them (`replica/clock.go`).

**Test.** `TestAPauseInTheMiddleOfATurnDoesNotPutTheTimeAhead`.

**Cost.** None.

**Reviewed.** A second model read it for a tick that could be made before the readings are taken, and for a peer with no reading. `Flush` takes them first. Only its test was run.
