# N72. One flipped bit in one replica's memory fenced the whole cell

**Showed** in the simulator, on review of [A16](A16-restored-with-memory.md). A bit of an entry flipped in a leader or a follower before it was applied. In
all 16 runs the cell was fenced, on the word of that replica or of a shim that had heard it.

**Cause.** The entry still decoded, so that replica's log had another hash, which is just what a forgotten history looks like.

**Fix.** A leader begins each entry with a checksum (`internal/core/wire/checksum.go`). A follower refuses an entry that fails it on arrival, as it does one that can't be
decoded. An entry that fails it when it is applied is this replica's own damage, so its disk is set aside and it catches up.
The point that a replica has got to (its stretch, index and running hash) is kept twice, and compared before it is built on or told to anyone.
A replica whose two copies differ stops, and keeps its disk.

**Test.** `TestAnEntryThatIsSpoiledInOneReplicasMemoryFencesNothing`, `TestAFlipOfAnyBitOfAnEntryIsCaught` and `TestAPointThatIsSpoiledInOneReplicasMemoryFencesNothing`.

**Cost.** An entry has 6 bytes more, and a CRC of it is taken up to twice on each replica.

**Reviewed.** A second model flipped each bit of an entry, and 9 of the tag's 16 passed for sound. A flip in the running hash, the latest hash, the stretch or the index
still fenced the cell. Both are mended above, and the last two tests failed before that. A leader whose entries are spoiled is replaced, and no follower's disk is set aside:
`TestALeaderWhoseEntriesAreSpoiledHasNoFollowersDiskSetAside`.

**Reviewed.** Another model read the removal of the allowances for format 8. The label is checked before any entry is read, so no entry without a checksum reaches the decoder, and the two tests that were deleted were of those allowances alone.
Real replicas, shims and `vouch` refused the disks of 4d6f7d2 and of 89678f9 and changed no file, and the old build then served from them again. A shim that had never written a journal ran instead, with its memory, which has the same form in every format. See [N132](N132-refusal-names-no-way-on.md) for the error's words.

A third model spoiled the point in the simulator, in a leader and in a replica taken at random, while an order was in flight: low and high bits of the index, the stretch, the running hash, the parent stretch and its end, and
the earlier hashes. The first three stopped that replica, which served again once it was restarted. The others are not kept twice, and had it stopped as diverged. With spoiled earlier hashes it could first take itself for fenced, but no peer did, and orders went on.
