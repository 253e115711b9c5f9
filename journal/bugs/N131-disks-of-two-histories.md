# N131. Disks from two histories of one cell waited for each other for ever

**Showed.** In random restores of real processes under load. A cell had been restored and unfenced. It was restored again from five backups of different moments, one of them from the time that the first restore had lost.
All five stayed `recovering`, with no leader, no fence and no line in any log to say why.

**Cause.** Two replicas had applied entries that can't be in one log, so they ignored each other. A suspect needs an answer from all four peers, so neither could count, and the one with the best log could not stand.
A replica stopped only if three peers had forked from it. The other three disks were from before the fork.

**Fix.** A suspect with no leader stops if a forked peer is in no running cell and has got further (`givesWay`, in `replica/witness.go`; see [N157](N157-fenced-side-wins-by-time.md)). It waits twice as long as one that three have forked from, so that
the two rules do not stop both sides. Its error says what it is, and the runbook says to start it on an empty folder. Either side would be safe to keep, since the shims fence the cell and the logs are replayed.

To let the two hear each other's probes would have needed nobody. But each would then have to sync the other's life without taking its list of lives, and a restore needs an operator anyway.

**Test.** `TestOfDisksFromTwoHistoriesTheEarlierStopsSoThatTheCellCanBeRecovered`.

**Cost.** One more reason for which a replica stops, 10 s after such a start.

**Reviewed.** A second model saw the wrong side win: [N157](N157-fenced-side-wins-by-time.md). By reading, the rule needs two histories that were both committed, so it is not reached
in a cell that has never forgotten anything. A blank disk, or one from before the fork, contradicts nobody.
