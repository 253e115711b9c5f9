# B176. A fenced cell had its only newer disks erased

**Found by.** An independent test of a0470668.

**Showed.** Three old disks were vouched for, and the cell was fenced. The two newer replicas stopped, spares took their names, and their machines erased the only records of six orders.

**Cause.** The leader handed over names while fenced. A machine erased once its successor had caught up, with whatever history, and deleted `DIVERGED` and `damaged/` with the rest.

**Fix.** A fenced cell counts no silence, proposes no handover and applies none. A machine erases only when its successor says that it has the disk's last entry that is known to be committed. A diverged disk and `damaged/` are left alone. See [the design](../holders.md).

**Test.** `TestAFencedCellHandsOverNoName`, `TestANewerDiskIsKeptThoughNothingFencesTheCellThatLacksIt` and `TestASpareKeepsADivergedDiskAndOneThatWasSetAside`.
