# D7. After one election, snapshots cancelled each other for good

**Showed.** `snapshots-cancel-each-other.py`. 85 snapshots were broken off in 45 s, and a wiped replica never caught up.

**Cause.** A second transfer closes the first. The first one's failure was then reported to Raft as the second one's, which started a third.

**Fix.** Transfers to each peer are numbered, and Raft is told only of the end of the latest.

**Test.** `TestTheFailureOfAnEarlierSnapshotDoesNotStartAThird`.

**Cost.** None.

**Reviewed.** A second model read what happens when transfers arrive out of order, or come from two leaders, and found no loop.
