# D6. A leader whose disk hung kept the lead, and the cell served nothing

**Showed** in `hung-leader-keeps-the-lead.py` and `hung_leader_test.go`.

**Cause.** The leader stopped proposing once too much waited for its sync. Its followers then applied no tick and were not ready, so none was a rival.

**Fix.** A leader must go once its sync has lasted 5 s, or its log has filled up, while three trusted peers sync four times as quickly (`hung` in
internal/core/replica/lag.go). It then hands over to any trusted peer, ready or not. If most disks are as slow, it stays.

**Test.** `TestAHungLeaderIsReplacedAfterSeveralChangesOfLeader` and `TestAHungLeaderIsReplacedWhileOneFollowerReachesOnlyIt`, which come from the Go
reproduction. `TestAClientThatWaitsIsAnsweredWhileMostDisksAreVerySlow` holds that the lead stays.

**Cost.** None.

**Reviewed.** A second model hung the disks of the leader and a follower together in the simulator, and the other three served.
