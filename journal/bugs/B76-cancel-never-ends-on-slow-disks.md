# B76. `Cancel` never ended on slow disks

**Found by** an independent model's test of the Go client.

**Showed.** With syncs of 2.2 s, `unidose cancel` gave up after 40 s, though its cancellation was stored.

**Cause.** The client sent `wait=0` until it had heard that it was stored, and a replica gives such a request 2 s.

**Fix.** After a 503 the next attempt allows twice the time that the last one took, up to the usual 10 s.

**Weighed, or tried and dropped.** To drop `wait=0` after any 503 is simpler. But after an election's quick 503, a short context would then end with no word that the cancellation is stored.

**Cost.** None.

**Test.** `TestCancelGivesASlowCellLongerOnceItHasRunOutOfTime`.
