# B81. Idle Go clients put a cell into a storm of redials

**Found by** an independent model's test of the Go client.

**Showed.** 60 idle clients redialled two-core replicas 19,000 times in 30 s.

**Cause.** Each connection pings ten times a second, and a ping with its answer was charged 1 ms, like two resets. Ten clients spent the port's budget. Their pings then went unread, they took that for silence, and each new connection cost more.

**Fix.** A ping is charged 25 µs each way. That is an estimate, and lets two cores take 200 clients of the last release. And a connection that has had no request for a second reads, and so pings, only once a second, which makes it 2,000.

**Weighed, or tried and dropped.** Ten free pings a second for each connection would give 3,072 strangers over a core. `http.ClientConn` can neither send a ping on demand nor change its interval, which is why the reads are slowed.

**Cost.** The loss of an idle connection is noticed up to a second later. A request wakes it at once, so the request's own 350 ms are as before. A flood of pings may take twenty times the frames, within the same estimated tenth of the processors.

**Test.** `TestThePingsOfAClientAtEachHospitalFitTheBudgetOfTwoCores` and `TestAnIdleConnectionDozesUntilItsNextRequest`.
