# A5. The shim hung up on a hung cabinet, and so lost its replies

**Showed.** `shim-hangs-up-on-a-hung-cabinet.py`: a cabinet without `settle` hung for the equal of eight minutes, and then released 93 doses whose replies nobody heard.

**Cause.** Each probe goes on a new connection, one each `timing.call`, and the shim closed an old one once there were 64.

**Fix.** Once 32 connections have gone silent with no reply between them, the shim waits before it opens the next, and every other one doubles that wait (`shim/held.go`).
The 64 then last for a week by default. A reply on any of them, or their end, stops the wait. Connections that earlier hangs have left don't count, and are the first to be closed.
A system that can settle is probed as before, since nothing is lost with its connections.

**Test.** `TestEveryReplyIsHeardAfterASystemHasHungForAnHourAndItIsCalledAgainAtOnce` and `TestTheFirstProbesOfAHangAreNotSpacedOutWhateverEarlierHangsHaveLeft`. The reproduction holds.

**Cost.** If a system without `settle` is silent for over 100 s, and then takes new connections while it neither answers nor closes the old ones, it may wait for its next call
for up to half as long as it was silent.

**Tests replaced.** `TestEveryReplyIsHeardAfterASystemHasHungForThreeMinutes` is now the test of an hour.

**Reviewed.** A second model tried the hang with connections that wear, as over HTTP, and found [N21](N21-hung-http-system.md). The test of an hour is stricter than the one that it replaced.
