# N72. One flipped bit in one replica's memory fenced the whole cell

**Showed** in the simulator, on review of [A16](A16-restored-with-memory.md). A bit of an entry flipped in a leader or a follower before it was applied. In
all 16 runs the cell was fenced, on the word of that replica or of a shim that had heard it.

**Cause.** The entry still decoded, so that replica's log had another hash, which is just what a forgotten history looks like.

**Fix.** A leader begins each entry with a checksum (`internal/core/wire/checksum.go`). A follower refuses an entry that fails it on arrival, as it does one that can't be
decoded. An entry that fails it when it is applied is this replica's own damage, so its disk is set aside and it catches up. A flip in the two bytes of the
checksum's tag, or in the running hash itself, is not caught.

**Test.** `TestAnEntryThatIsSpoiledInOneReplicasMemoryFencesNothing`.

**Cost.** An entry has 6 bytes more, and a CRC of it is taken up to twice on each replica. An entry of an earlier build has none, and is taken as it is.
