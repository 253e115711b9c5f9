# A15. On very slow disks, doses left and no client was told

**Showed** in `very-slow-disks-release-doses-and-answer-nobody.py`. With syncs of 12 s on three disks, every resend got 503.

**Cause.** A replica allowed for a sync of 5 s at most, and then cancelled each waiting request before its entry was committed.

**Fix.** While three replicas are in touch it allows for their syncs, however long. So it takes requests and shims' reports, and a request runs out the wait
that its client asked for. `/readyz` and `status` still say that it is not serving, and `/readyz` now says that the disks are stuck. An election
waits longer for such disks after each one that fails.

**Test.** `TestAClientThatWaitsIsAnsweredWhileMostDisksAreVerySlow`. `TestACellWhoseDisksAreStuckSaysSoAndThenGoesOn` is unchanged.

**Cost.** When most disks hang, a client gets its 503 at the end of its wait, and not after 11 s. A resend still passes through the log, so a client whose
wait is shorter than a commit gets 503 until it waits longer.

**Tests replaced.** `TestEveryRequestIsDequeuedOnceWhetherItIsAppliedOrAbandoned` had its requests abandoned by stuck disks, which is this bug. It now
cuts the replica off, and demands the same.

**Reviewed.** A second model followed each use of `fresh`, and found that the fix had undone part of C13: see [N42](N42-dose-after-the-deadline-on-hung-disks.md).
The replaced test demands the same as before.
