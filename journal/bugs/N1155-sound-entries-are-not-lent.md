# N1155. A log was set aside though its peers had its entries sound

**Found by** an independent model's test of the fix of [N550](N550-damage-gathers-unseen.md). Nothing was lost, since the replica caught up.

| Showed | Cause | Fix |
| --- | --- | --- |
| Four logs were mended, and the fifth, whose checkpoint was older, was not. | A mended log begins at its checkpoint, and a lender left out all that it had trimmed, though its files still had it. | It also lends what it had just before each trim. |
| One log was damaged in its last write of entries, which a write with none followed. | No entry was known, so nothing could lead back. | Each head has its last entry's term. |

**Not chosen.** To ignore the base when lending. After a snapshot, the entries behind it may be ones that were never committed, and would pass for the predecessors of the next.

**Cost.** A few bytes in each write of the log, which an earlier build ignores.

**Tests.** `TestALogThatHasBeenMendedStillLendsItsOlderEntries` and `TestALogIsMendedThoughOnlyAHeadFollowsItsGap`.
