# A16. Machines that were restored with their memory could go unnoticed

**Showed** only in docs/promises.md, until the test below was written. Five machines go back to a snapshot of their memory, and their log outgrows
the lost one before a shim reconnects. The cell was not fenced.

**Cause.** They go on in the same stretch of the log, and within a stretch a witness compared only indexes.

**Fix.** Each replica chains a hash over the log's entries, and keeps that of each of the latest million (internal/core/engine/lineage/hashes.go). A point
has its hash, and a testimony with another hash fences the cell. A replica tells a shim the hashes since its last message, so the shim sees for
itself that the log goes on from what it saw. If they don't reach back that far, it testifies. Replicas compare hashes too, so one that was not
restored sees the fork. A point whose hash is no longer kept is judged by its index alone, so an old shim's disk fences nothing.

**Test.** `TestMachinesThatAreRestoredWithTheirMemoryAreFencedThoughTheirLogHasOutgrownTheLostOne`,
`TestAShimHoldsALongerLogOfTheSameStretchAgainstItsHash` and `TestAPointIsHeldAgainstItsHashForAsLongAsThatIsKept`.

**Cost.** The state grows by up to 4 MiB. A message to a shim has 4 bytes more for each new entry. A shim that was away for over 256 entries
may wait for one commit before it forwards again. If every shim stays away for a million entries, a day in an idle cell, such a restore still goes unnoticed.

**Reviewed.** A second model read it for false fences and missed ones: the edges of pages, snapshots, lost messages, an old shim's disk and a lifted fence.
Nothing was found, except that an entry which is damaged in one replica's memory, and still decodes, would pass for a fork. A third model played that, and it did: see [N72](N72-spoiled-entry-fences-the-cell.md).

`TestALongTrailIsFoundWholeAndExpiresWithTheRecords` counted every key on the disk. It now leaves out the pages of hashes, and still demands that one other key is left.
A second model checked that change. What it leaves out is a ring of at most 4,096 pages, and no key of an event or a record has their prefix, so the
test is as strict about the trail as before.
