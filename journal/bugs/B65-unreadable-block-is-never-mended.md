# B65. A block that read as EIO was never mended

**Found** by an independent model's test of what the code assumes, on btrfs volumes.

**Showed.** With one flipped bit on each of three devices, those replicas exited at every start, and the cell served nothing.

**Cause.** Every errno was taken for the machine's fault. But EIO is how a drive reports a bad sector, so mending covered only silent damage.

**Fix.** EIO, EBADMSG or EUCLEAN from a *read* of a segment or a table is damage. The mender and a lender read such a file a page at a time, and give zeros for a page that fails. From there on it is the damage that they already knew.
A write or a sync that fails still stops the replica. If the block can't be mended the replica stops too, and keeps its disk, since a loose cable gives the same error.
We first made that exception in each of the two menders. That would have let a failed read during a conversion set a disk aside, so it is now made once, where a disk is given up.

**Cost.** None.

**Test.** `TestABlockThatCannotBeReadIsMended` and `TestNoDiskIsSetAsideForABlockThatCannotBeRead`. They replace `TestABadSectorStopsASenderButIsNoProofOfDamage`, which pinned the fault.
