# B29. Replicas ended a segment at different records, and could not mend each other

**Found** by an independent model's test of storage, on real processes.

**Showed.** A follower that was down as a segment reached 512 MiB began its next at another slot than its peers. One flipped bit then cost it its whole disk. With slow syncs on all five, one run ended with every disk set aside.

**Cause.** The size that ends a segment left out the frames that were still to be written. When those are written depends on how many checkpoints share a write, which differs by replica. Mending asks for a file by its name and offset.

**Fix.** They are counted. A segment's end now follows from the items alone, in a restore and a conversion too.

**Segments that were already apart.** Those that 3db4aa1d has already ended apart stay so, and so may one that reaches 512 MiB while a cell runs on both builds. That takes records of over 512 bytes, where the stand-ins' have about 200.
The frames are the same on every disk, so a lender now finds them by slot, and joins its files end to end (`archive/lend.go`). Frames don't carry their slots, so it counts items from the start of its segment that has the wanted one.
If that stretch is damaged too, this lender gives nothing. Its index could skip the stretch, but only an open disk has the manifest that places it. To end segments alike again would have needed every disk rewritten.

**Cost.** None.

**Test.** `TestSegmentsEndAtTheSameItemsHoweverManyBatchesShareAWrite`.
`TestEachSegmentIsMendedFromAPeerWhoseSegmentsEndedElsewhere` was the expected failure, and now covers every segment and smaller ones too.
