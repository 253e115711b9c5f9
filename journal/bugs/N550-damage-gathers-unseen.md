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

**Still open.** The Raft log, the label, and Pebble's own log and manifest are not mended.

**Tests.** `TestACellWithABadBlockOnEveryDiskLosesNothing`, `TestEachFileOfASegmentIsMendedThoughNoPeerHasItWhole`, `TestATableIsMendedFromItsParity`,
`TestAScrubFindsDamageThatNothingHasRead` and `TestAScrubTakesNoFileThatGrowsOrExpiresForDamaged`. No kept test waits out the rest on a real cell.
