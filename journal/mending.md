# Mending a bad block

**Problem.** A replica gave up its whole disk for one bad block. With one on each of four disks, a single snapshot left a cell blank, though every record was
sound on three of them ([N550](bugs/N550-damage-gathers-unseen.md)). Scrubbing made that rarer, and no less possible.

**Wrong guess:** that a block can't come from a peer, because replicas agree only on slots. They also take their checkpoints at the same entries. A block is sixteen items of one checkpoint,
and a segment ends by counts and by expiry alone. So their files of items are the same, byte for byte. The simulator now checks that at every checkpoint.
No safety rests on it, since a mended file must have the checksum in its own disk's manifest.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When? | At a start. Damage already restarted the process, which is how a leader gives way. It keeps its marker, so it is as after a crash. | Within the read that fails. The engine would wait for the network, and a start would need a second way. |
| What is fetched? | Runs of frames, each from the first copy that has it sound, its own included. | A whole segment, which fails once each peer has a bad block in it. A snapshot from several peers, which costs the whole disk for one block. |
| Where is it written? | To a new file, which replaces the old once it is whole. | In place. A wrong loan would then spoil what was sound. |
| What if all five are damaged? | A replica lends bytes before it has opened its disk, and checks none. | Lending through the archive's reader, which needs an open disk. All five would wait for each other. |
| When does it give up? | Once all four peers have answered, or the cell serves and no peer that answers has the whole file ([N936](bugs/N936-disk-is-given-up-while-its-lender-restarts.md)). | After a time. The silent peer may have the last copy. |
| An index? | It is made again from the items. | A peer's, which has another key for its hashes. |
| Pebble's tables? | Parity: 64 KiB beside each, and a checksum for each page. It mends any run of up to 60 KiB. | A peer's rows. No peer has the same tables, or the same checkpoint for longer than a second. |
| Which file? | The one that the error names, and any table. | All segments, which would take as long as reading the disk. |

A sector of zeros read as a run of sound, empty frames, since the checksum of nothing is zero. Only the checksum of the whole file caught it. An empty frame is now damage.

**Seen.** Without mending, `TestACellWithABadBlockOnEveryDiskLosesNothing` ends with a cell that is fenced at position 0.
We also took a running cell with 3.4 million orders, and spoiled another 4 KiB of one sealed segment, and of its index, on each of four replicas. We then wiped the fifth.
Each of the four led in turn, found its damage and mended it. The fifth had its snapshot after 35 s, and the export had the same checksum as before.

**The rest.** The Raft log, the label, and Pebble's log and manifest were left out at first, and [are mended in other ways](bugs/N550-damage-gathers-unseen.md#the-rest-of-the-disk).
A table that is missing altogether is beyond its parity.

Independent tests later showed three holes: segments did not end alike ([B29](bugs/B29-segments-end-apart.md)), a parity was not synced ([B30](bugs/B30-power-cut-takes-the-parity.md)), and a read that failed was never mended ([B65](bugs/B65-unreadable-block-is-never-mended.md)).
