# N936. A disk was given up while the only sound copy's replica restarted

**Found by** an independent model's test of the core.

**Showed.** Four disks had the same bad block. a1 restarted while a5, which had it sound, was down for 5 s. It set its whole disk aside.

**Cause.** A borrower gave up as soon as one lender served, on the guess that a cell which serves can catch it up. But those three had only not read the block yet, and a snapshot would have stopped each in turn.

**Fix.** It waits for a silent peer while any lender has the whole file, since that lender is then damaged too. It gives up early only if the cell serves, and each lender lacks some of the file, as after its expiry.

**Not chosen.** Always to wait for all four would keep a replica out for as long as another machine is dead, over a segment that its cell has dropped.

**Cost.** If the silent peer is gone for good, the replica waits until that name is started on an empty disk.

**Test.** Three new rows of `TestADiskIsKeptWhileASilentPeerMayBeItsCellsOnlyHope`.
