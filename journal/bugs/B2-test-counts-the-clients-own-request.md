# B2. A test counted the client's own request as a task's

**Found** by CI, which failed on it twice. An independent model traced it.

**Showed.** Under load, `TestLinesStayWithTheLeaderAndLeaveItWithNoRequestsOfTheirOwn` said that some tasks `had requests of their own`.

**Cause.** The test was wrong. While a replica is missing, a client asks for `/v1/placement` every 3 s. The fake replicas counted that, if the test's 6,000 tasks had not ended by then.

**Fix.** The fakes leave that one path out of their count. Every task's request still counts, and the limit is still none. Under the race detector, with four copies on two cores, it passed 32 runs of 32, where most had failed.

**Cost.** None.
