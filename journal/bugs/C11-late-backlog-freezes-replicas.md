# C11. A backlog under `total` froze every replica

**Showed.** `latebacklog_test.go`: with 30,000 orders waiting, one tick took 0.5 s to fail 300 of them.

**Cause.** The engine walked the whole lane for each late task, only to choose between `blocked` and `deadline`.

**Fix.** It finds that answer once for each lane and tick. Failures are all found before any takes effect, so the answer holds meanwhile.

**Test.** `TestALateBacklogInTotalOrderingFailsAboutAsFastAsItCame`.

**Cost.** None.

**Reviewed.** A second model checked that nothing changes a lane while a tick finds its failures.
