# D2. A replaced machine that came back was trusted, and the cell forgot an acknowledged order

**Showed** in `replaced-machine-comes-back.py`. A new a1 acknowledged an order with a2 and a3. The old a1 returned with a4 and a5, and
the three served without it. With `--both`, two leaders admitted orders.

**Cause.** A marker proves only what its own machine last wrote, and peers took any process that had the name.

**Fix.** Each name's lives are numbered (internal/core/replica/life.go). A suspect that has heard three peers claims a higher life, syncs it,
and counts for nothing until enough peers have synced and repeated it. Every message lists the latest lives. An earlier life is ignored,
unless it shows a fork. When it hears of the later one it turns suspect as `rolled_back`, and rejoins. A leader or candidate that learns
of a later life stops counting what that name has promised. A crashed process keeps its life.

`spec/lives.pml` was written first, as a model of its own, since `rejoin.pml` sorts its five replicas and has no room for a sixth machine.
It refuted the first design, in which any three repeats were enough. If two machines are replaced at once, each new one repeats the other's
claim, and the two old ones then make a quorum with a replica that missed both. So it takes three *trusted* peers, or all four.

A life rises by a random amount, so the latest is simply the highest, and needs no tag.

**Test.** `TestAReplacedMachineThatComesBackCountsForNothingUntilItHasRejoined`, and the two beside it. The simulator has a new ambush, and a
planted bug in which a new machine keeps the old life. 5,300 runs that dwelt on such faults passed. It runs one process for each name, so only `--both` and the storm's `twin` run two at once.

**Cost.** A message between replicas has 42 bytes more, and the log's head too. A suspect is trusted two syncs and a round trip later, and
must itself reach three peers, not just the leader. Until it has heard three, its peers show a blank replica as silent. Two machines that
both run under one name, and both hear their peers, keep taking it from each other. After a power cut of the whole cell, four of the five must
finish a sync before any is trusted (see [N73](N73-hung-disk-after-a-power-cut.md)). A clone that has the same marker as a running machine has the same life, and is not told apart.

**Reviewed.** A second model read the code against each trap, and reasoned through late votes and acknowledgments, several replacements, power cuts and
rolled-back disks. In the simulator, both old machines of a name that was replaced twice came back harmlessly, and so did two old machines after a power cut.
Two other cases failed in the simulator, and are fixed: [N41](N41-vouched-copy-shares-a-life.md) and [N44](N44-unheard-claim-stops-a-cell.md).
The simulator's checks were read, and are as strict as before.
A third model brought one or two replaced machines back 16 times on real processes under load, and no order was lost or misread.
