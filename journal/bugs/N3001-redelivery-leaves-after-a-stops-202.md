# N3001. A redelivery left after the 202 of a stop or a discharge

An independent test of a0470668 found it, on real processes.

**How it showed.** A redelivery had been voted for, and its shim was paused. The prescription's stop got 202, and the shim then sent the call.

**Cause.** Only a cancellation waited for such a vote before it answered.

**Fix.** A docket's reading names the stopped tasks whose calls have been redelivered, and every change waits for those as a cancellation does.

**Test.** `TestADischargeIsNotAnsweredWhileARedeliveryWaitsAtItsShim`.
