# N240. `reconcile` passed over the releases of a cell that had left the configuration

**Showed.** On real processes. A hospital moved from b to a, and the cabinet's log was given one more release by b for it, which no record explained. `reconcile` raised an incident.
With b taken out of `unidose.toml`, and a's replicas restarted, it raised none and exited with 0. Such a dose did not count toward its patient's limit.

**Found by** a testing model, from reading.

**Cause.** `submitDisputed` (operator/disputes.go) sent a line that no cell had listed only if the cell that made the call was surveyed, since it went by that cell's retention.

**Fix.** A line of a cell that the configuration lacks goes to its hospital's cell, if that was surveyed and its retention covers the line. That cell decides whether there has been an incident, as for any line.
Each surveyed cell is first asked which hospitals are its own (operator/heirs.go). A first attempt did not ask. But a cell that is gone for good may still be the home of other hospitals, whose lines then went to nobody,
and the command had not ended after 45 s. A line of a cell that is configured and out of reach is still left alone.

**Test.** `TestReconcileFindsAReleaseOfACellThatHasBeenRemoved` and `TestALineOfAnotherCellGoesOnlyFromARemovedCellToAHomeThatAnswers`. On real processes, one hospital moved from b to a, one to c, and one stayed in b,
which was then removed. The four true logs raised nothing. With one more release for each hospital, the command raised the two incidents in under a second, and those doses counted. Before the fix it raised none.

**Cost.** The Go client has a new method, `Homes`. While the log has such a line within retention, each run asks the cells for their placement. If one gives none, as a halted cell does not, the command waits for
`--patience`, settles the rest and exits 1. A hospital whose home is still the removed cell gets no incident, since no cell serves it.

**Reviewed.** Another model saw both tests fail without the fix, and the first case raise its two incidents on real processes. Then three hospitals left b, one of them moving twice, under a light load with the cabinet and billing restarted,
and b was removed. The true logs raised nothing, nor did they in 24 runs of the command while a retention of 30 s ran out. With one more release for each hospital, the command exited 1 while a new home was down,
and once that was back there were three incidents, which a further run did not add to.
