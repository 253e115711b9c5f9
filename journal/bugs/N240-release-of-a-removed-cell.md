# N240. `reconcile` passes over the releases of a cell that has left the configuration

**Showed.** On real processes. A hospital moved from b to a, and the cabinet's log was given one more release by b for it, which no record explained. `reconcile` raised an incident.
With b taken out of `unidose.toml`, and a's replicas restarted, it raised none and exited with 0. Such a dose does not count toward its patient's limit.

**Found by** a tester, from reading.

**Cause.** `submitDisputed` (operator/disputes.go) sends a line that no cell has listed only if the cell that made the call was surveyed, since it goes by that cell's retention.

**Tried.** If every configured cell was surveyed, a line of any other cell was judged by the retention of the first, and sent to its hospital's cell. That raised the incident, in the test and on real processes.
But a cell that is gone for good may still be the home of other hospitals, whose lines then go to nobody. With one such line the command had not ended after 45 s, where it had taken under one.
It would do that at each run until those lines had aged, and it is the command that frees the orders in doubt. So the attempt was not kept. A fix would first ask the cells whose each hospital is, as `unfence` does.

**Still open:** `release_of_a_removed_cell_test.go` shows it. `unfence --risk-two-owners` does read such a cell's lines, so the releases come back if that is given the whole log.
