# N550. Damage gathered unseen, and one snapshot then emptied a cell

**Showed** on real processes, with segments of 512 items. One bit was flipped in a different sealed segment on each of four replicas, 8 s or more apart. Nothing noticed.
The fifth replica's disk was then emptied. Within two seconds each leader in turn found its own bit as it sent the snapshot, and set its disk aside.
The cell ended blank and fenced, with none of its 6,000 orders, though every record was sound on at least three of the disks that were set aside.

**Cause.** Expiry no longer reads a record, so most sealed files are read only by a snapshot. "Two disks at a time" had come to mean two in a retention.

**Fix.** A replica reads its segments and tables again at 16 MiB/s, with the snapshot's own checks, and then rests for a random time of up to 12 hours.
It reads only while its four peers are trusted and caught up, so that it does not give up a nearly sound disk when the cell is already short of one.

With that rest cut to 3 s, the same run set each disk aside by itself, caught it up, and ended with all 5,987 orders. A bit that was flipped while a peer was down waited for that peer.

That left three disks that are damaged between two readings to end the same way.

**The cure.** A replica now [mends the file](../mending.md), and keeps its disk.

**Tests.** `TestACellWithABadBlockOnEveryDiskLosesNothing`, `TestEachFileOfASegmentIsMendedThoughNoPeerHasItWhole`, `TestATableIsMendedFromItsParity`,
`TestAScrubFindsDamageThatNothingHasRead` and `TestAScrubTakesNoFileThatGrowsOrExpiresForDamaged`. No kept test waits out the rest on a real cell.

## The rest of the disk

That left the Raft log, the label, and Pebble's own log, manifest and options. One bad block in any of those still cost the whole disk, and one on each of five left the cell blank and fenced.
A script that zeroed another kilobyte of each replica's log showed it.

| File | Now | Not chosen |
| --- | --- | --- |
| The Raft log, before the checkpoint | That is nearly all of it, and nothing needs it. The log begins at the checkpoint. | |
| The Raft log, after the checkpoint | Peers lend runs of entries before they have opened their disks. Two logs that share an entry share all before it, so any run with the first entry after the gap leads further back. The replica ends with just the log that it had, and keeps its trust. | To cut the log at the gap, and go on as an old disk. Five such disks would forget acknowledged orders, and serve if no shim remembered. |
| Pebble's log and manifest | Each has a mirror. Every start reads both, and goes on in the other wherever one is broken. That can't wait for an error, since Pebble takes some damage for a torn write. | Parity, which would be written again at each checkpoint. A replay of the Raft log, which may not reach back so far. A snapshot, which needs one sound peer. |
| The label | It has a mirror. | To write it again if the marker matches. That fails after a reboot. |
| Pebble's options | They are deleted before each start. Pebble only compares them with those that it is given. | |

A page that reads as an error counts as damage in all of these. In the Raft log it must not pass for a torn end, or a loose cable would roll a disk back. So a replica still stops if its last write may be there.

**Wrong first design.** The mirror was to be written beside its file, and synced in parallel. After a power cut it could then be the longer, and a sound disk would report that it had been mended. It now gets only what its file has synced.

**Seen.** On real processes under load, all five replicas were killed 24 times, and two bits were flipped on each disk, in these files and in tables. Half of the starts had no markers. No record changed, and no dose was doubled.
One disk of the 120 was set aside for a gap in its log. We took it that no peer had the entry after the gap, so a run that ends just before that entry, in its term, now counts too.

**What no copy can give back.** Damage to a log's very last write is a rollback by one write, which the marker shows, and counts among a cell's two lost disks. A table that is missing altogether still costs its disk.

**Cost.** One more write and sync for each checkpoint, which is once a second and on no order's path. No version and no format changes: an earlier build ignores mirrors, reads a mended log, and lends no entries.

**Tests.** `TestACellWithABadLabelLogAndManifestOnEveryDiskLosesNothing` on real processes, and those of `store/mendlog_test.go` and `store/mirror_test.go`.
`TestNobodyCanVouchForADiskThatWasSetAside` used a bad label to have a disk set aside, so it now damages the mirror too.

**The last write is no bug.** It has the log's latest head, with the replica's term and vote, and no peer has those. A replica that borrowed its entries and stayed trusted could vote twice in a term, or forget an acknowledgment that only a lost leader knew of.
After a power cut the disk is also, byte for byte, one whose last write was torn. So it is a rollback, of which the fault model allows two at a time, and the peers give the entries back as it catches up. The promise of mending is for stored records. Its expected failure asked for that unsafe loan, and has been deleted.
A table that is missing altogether is not counted as a bug. That is the loss of a disk, of which the fault model allows two at a time: the disk is set aside and caught up. `TestADiskThatLacksATableWhichItNeedsIsSetAside` pins the first of those.
