# N2820. A machine helped to commit the loss of its own name

**Showed.** By reading first, and then under every seed of a scenario. A holder returned just as its handover was proposed, and acknowledged that entry in place of two replicas that lagged.
It then became a spare, which left the entry and those near it on two disks that count. With those two lost, the cell forgot them and was fenced.

**Cause.** A handover gives up a disk, and nothing made sure that the cell could do without it.

**Fix.** A machine stores no entry that takes its name, nor any later one. The handover therefore commits on three of the other four disks, with all before it.
While it refuses its leader, its heartbeats say that it is a suspect. Otherwise two emptied disks would see three trusted peers, and wait for a commit that can't come.

**Tests.** `TestAHandoverForgetsNothingThoughTheTwoDisksThatHadItAreLost`, `TestAHandoverEndsThoughTheTwoDisksThatLackedItAreLost`, and a planted bug for each. [Spares](../spares.md#a-handover-needs-three-of-the-other-four) has the ways that were dropped.
