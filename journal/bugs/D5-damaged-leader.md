# D5. A leader with one bad file kept its followers from catching up

**Showed.** `damaged-leader-blocks-catch-up.py` and its four variants. Over 120 snapshots failed in 40 s, and the leader never found out.

**Cause.** A failed snapshot was only logged, whatever had failed.

**Fix.** The sender tells the errors of its own files from those of its connection, and the former stop it through `blame`. So EIO stops it and leaves its disk,
while wrong or missing bytes set the disk aside. It opens its frozen copy read-only, and demands there the checkpoint that it had at the freeze. A state that
was replaced meanwhile, a file that expired between rounds, and a lack of descriptors or of hard links stop nothing.

**Test.** `TestDamageInAnyOtherFileStopsItsSender`, `TestABadSectorStopsASenderButIsNoProofOfDamage`, and for the false alarms
`TestASenderIsNotStoppedForWhatIsNoFaultOfItsFiles`.

**Cost.** The sender replays Pebble's log once for each snapshot, off the loop.

**Reviewed.** A second model looked for false verdicts of damage, by reading what happens when a table is compacted, a segment expires, or the state is
replaced or closed during a transfer, and with the run that [D1](D1-flipped-bit.md) describes. There was none.
