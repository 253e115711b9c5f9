# B212. One returning machine made current replicas erase their disks

**Found by.** An independent test of a0470668.

**Showed.** A cell was unfenced on old disks, after spares had taken three names in the lost time. A machine of that time returned. Three current replicas believed its holders, and erased their disks.

**Cause.** Only `restore` stamped the holders, so those of the lost time outranked the cell's. Their word that a successor had caught up was enough to erase.

**Fix.** The entry that lifts a fence stamps the holders. A cell that format 13 unfenced gets its stamp at its first entry. Erasing takes the successor's own word. See [the design](../holders.md).

**Test.** `TestAMachineOfTheLostTimeMovesNoNameAndKeepsItsDisk`, and `TestFreshSeedsWithSparesAndRestores`.
