# B181. A long `timing.election` multiplied `replace_after`

**Found by.** An independent test of a0470668.

**Showed.** With an election of 16 s, a `replace_after` of 15 s took 60 s.

**Cause.** Each heartbeat counted for at most 250 ms of silence, and heartbeats were a second apart.

**Fix.** A heartbeat counts for up to two of its intervals.

**Test.** `TestALongElectionDoesNotDelayTheSpare`.
