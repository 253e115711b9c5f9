# N692. A replayed order took the reply of an attempt that it had given up

**Showed.** In the first direct test of `ownLine`, and not in a run.

**Cause.** A system calls attempt 1 void, performs attempt 2, and then performs attempt 1 after all. The order went by the second. After a restore the replay took the latest line by time, so the record
would have had the other reply. That is an incident either way.

**Fix.** Within one history the highest attempt stands, for every kind of call.

**Test.** `TestATaskWentByTheLastAttemptOfOneHistory`.
