# N1151. A replica answers for some seconds after it has diverged

**Fixed.** An independent model's test of the core saw it once on real processes, after changing a waiting order in one replica's memory.

**Shows.** In the simulator three replicas run rules that read a clock. An order is acknowledged with a record that no two of them share, and the cell halts some seconds later.
It takes rules that are not deterministic, or bad memory. No call goes out on one replica's word.

**Cause.** A call needs three votes, but one replica gives an answer alone. Digests are compared once a second.

**Tried.** A patch held each answer until two peers have sent the same digest, for its entry or a later one. The reproduction then passes.

| | Without | With |
| --- | --- | --- |
| The replicas' CPU seconds for 20,000 orders, in turn, on a very busy machine | 17.2, 17.1, 19.6 | 16.9, 17.3, 18.8 |
| `TestFollowersDoNotWaitForTheCommitNoticeWhereAllLinksAreSlow` | passes | fails: an answer needs one more crossing |
| `TestAnOverloadedCellServesItsCapacityAndIsSoonNormal`, which allows 700 ms | passes | 771 ms |
| `TestHospitalsThatOutgrowTheirCellGetAllTheRefusals`, which allows 1,500 ms | passes | 1,576 ms |

The other scenarios passed, under one seed each.

**Why that was not kept.** Those limits may not be loosened. And by reading, the patch trades a fault outside the model for one inside it: a follower that reaches only its leader serves today, and could then answer nobody.
It is not whole either. Lists and histories are read from a later state than the one that was confirmed, and a digest covers what was decided, so not a waiting order that changes in memory.

**Closed** by [confirmed answers](../confirmed-answers.md). The tests are `TestNoOrderIsAcknowledgedWithWhatOnlyOneReplicaDecided` and, on real processes, `TestAReplicaThatDecidesOtherwiseTellsNoClient`.
Nothing in a replica can cover memory that goes bad after the comparison. Only a client that asks three replicas could.
