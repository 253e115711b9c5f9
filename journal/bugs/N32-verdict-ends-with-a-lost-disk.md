# N32. A diverged replica was copied once one of the two that had outvoted it lost its disk

**Showed.** In the simulator, while reviewing D3. A leader diverged with two replicas down, and was outvoted by the other two. One of those came back with an
empty disk. The diverged one was elected and fed two peers, and the last sound replica stopped as diverged.

**Cause.** The verdict ended with any later poll that included those who gave it and still had a disk, unless that poll went against the replica. One against
one did not.

**Fix.** Such a poll ends the verdict only if another replica shares the digest (`internal/core/replica/divergence.go`). It still ends when all who gave it have
empty disks.

**Test.** `TestAnOutvotedReplicaStaysSoWhenOneOfThoseWhoOutvotedItLosesItsDisk`.

**Cost.** None.

**Reviewed.** A second model read the fix against ties, lost disks and silent peers, and found nothing. No case was run.
