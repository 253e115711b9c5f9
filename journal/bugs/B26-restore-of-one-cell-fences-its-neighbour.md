# B26. Restoring one cell fenced its healthy neighbour

**Found** by an independent model's test of operations. The lost cell's hosts had also run two replicas of another. `restore` filled those too, and their cell was fenced as they started.

**Cause.** A cell was judged lost by one host's folders. A restored disk is a fork, so it testifies against the true history.

**Fix.** In a host's bundle, `restore` first asks the cell's other replicas. If any is trusted and not fenced, the cell is left alone, even with `--cell`.
It reads their metrics, which need no token. `/readyz` would have missed a cell in an election, or one with two replicas left.
To demand `--cell` would have broken the restore of a whole site, and would not have helped one replaced machine of a single cell.

**Cost.** Up to 5 s for each cell whose hosts drop packets.

**Test.** `TestARestoreOnOneHostLeavesAloneACellThatStillRuns`. A second model saw it fail with the fix undone.

## A neighbour that is wholly out of reach

The first fix still took silence for a loss. In a deployment of several cells, `restore` now demands `--cell` if three of a cell's hosts neither answer nor refuse. New hosts that run nothing yet do refuse, so a whole site is restored as before.
That costs the flag where one host is restored before the others are on the network. `TestAHostDoesNotTakeACellForLostBecauseItsOtherHostsAreSilent` shows it, and failed too when that model undid this.

A neighbour whose replicas are all stopped refuses just as new hosts do, so no host can tell the two apart, and the runbook asks for `--cell` there.
A restored disk could give way to three trusted peers instead. But old machines that return are three trusted peers too, and must be fenced.

**Still open.** A neighbour that is stopped is restored too, and then fenced. `testdata/known-bugs/restores/stopped-neighbour-looks-lost.py` shows it.

**Why that can't be mended.** One more design was worked through, and not built: a restored disk that has never run would testify only to its backup, and give way to three running peers.
But take a whole site that is restored host by host, two of whose new replicas start while three old machines return. Every command, disk and message is as in the reproduction.
That old cell is promised to be fenced as soon as it meets a new replica, since the operator has attested that it is off. So only the operator's `--cell` tells the two apart, and to demand it would refuse the contract's command for a whole site.

That demand was then built for a host's bundle, in a deployment of several cells. The neighbour's folders were no longer filled. But when a whole site was restored by the documented steps, all 8 hosts refused, where none does today. It was not kept.
