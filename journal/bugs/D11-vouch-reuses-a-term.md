# D11. Restored disks that were vouched for won a term again, and two histories were spliced

**Showed** in the simulator, at seeds 19949825872122 and 19949825896315 of 4d6f7d2. A replica that had kept the lost history took
its own unapplied entries for the new leader's, applied a log that was part of each, and later stopped.

**Cause.** A vouch kept the disk's old term. Raft takes two entries with one term and index for the same.

**Fix.** A vouch raises the term by a random amount between 2³² and 2³³ (`leapTerms` in internal/core/replica/loss.go). A vouch for a
replica that is down now says so in the marker, and the replica leaps when it starts. A replica that follows a leader in the term of
three trusted peers does not leap, since no later term can have been won, and it would depose that leader.

**Test.** `TestRestoredDisksThatAreVouchedForWinNoTermOfTheLostHistory` builds what those seeds drew, with both ways to vouch.
`TestANeedlessVouchDeposesNoLeader` holds the exception.

**Cost.** Terms are large after a vouch. A needless vouch for a replica that is down costs one election when it starts. The marker has one byte more.

**Tests replaced.** `TestAVoteGoesOnlyToTheIncarnationThatAskedForIt` asked a vouched replica for its vote in term 1, and now asks in that replica's next term.

**Reviewed.** A second model read both ways to vouch, the exception and a backup that is restored twice, and looked for a term that is cut to 32 bits. Nothing
was found. The replaced test demands the same as before.
A third model took out the leap at the start alone, and the case of a vouch before the start then failed under all eight seeds.
