# N2120. A replica that took a snapshot counts as one of three

**Found** by simulator seed 3725931867876 at 2da37eee, and traced by an independent model's [test](../test-of-the-cores-rules.md). It is a limit, and is stated in the guarantees.

**Showed.** Only the leader and one follower had decided entry 263. A third replica took the leader's snapshot of entry 267, and went on. Its later digests confirmed the follower's answer as of 263.

**Why it stays.** With two replicas down and a third on an empty disk, no third can ever decide the old entries, and that cell must serve. Three do hold the state, so the cell never contradicts the answer.
But if the two were wrong alike, and nobody had outvoted them yet, the copy makes their state the cell's. A call's three votes have the same limit. We did not play that case.

**The check** objected only until the leader had decided one more entry, and then passed the same answer. It now counts a replica for the entries that led to a digest which it has.

**Reviewed, and undone.** The check was right to object: the product could meet it, and [now does](N2140-snapshot-confirms-what-it-copied.md). So the stricter check is back. The limit above stands.

**Closed** by [confirmed checkpoints](../confirmed-checkpoints.md). The proof above overlooked that a disk need hold nothing unconfirmed. That file has the narrow limit that is left.
