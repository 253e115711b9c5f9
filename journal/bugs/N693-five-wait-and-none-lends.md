# N693. Five damaged replicas waited for a loan, and none would lend

**Showed.** In the third of the runs that followed [N691's](N691-a-mended-disk-is-set-aside.md) fix. All five logged that they waited for a peer, until they were killed 70 s later. Nothing was lost.

**Cause.** A bad table ends the node's context, even while the disk is being opened. The listener for loans lived under that context. So a replica with both a bad table and a bad block borrowed, and did not lend.

**Fix.** The listener follows the node's context only once the disk is open. Such a replica still stops and starts once more, for the table that it has mended.

**Test.** `TestACellStartsWithABadTableBesideEachBadBlock`, on real processes.
