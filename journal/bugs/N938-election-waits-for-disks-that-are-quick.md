# N938. The only replica that could win waited five minutes to stand

**Found** by the simulator, at seed 126, once a new kind of fault had changed what that seed draws.

**Showed.** Two disks were blank, and the three trusted replicas elected nobody for a minute after all was healed.

**Cause.** An election is given time by how slow the disks are as it begins, up to 160 s and as much again. One machine's counter had jumped during a sync, so that seemed to have taken minutes. The election then failed for another reason, and the replica with the longest log sat out its whole wait, though every sync now took under a millisecond. Disks that truly hang and recover would do the same.

**Fix.** What is left of the wait is held to what the disks need now, or 10 s if that is more. The floor is there because the estimate drops to nothing whenever a peer is missed for a moment.
We first took it for the forged heartbeat by which a candidate withdraws, since that was the last thing in its trace.

**Cost.** None.

**Test.** `TestAnElectionThatBeganOnSlowDisksIsSoonTriedAgainOnceTheyAreQuick`, which fails without the fix. Our first three drafts passed without it.
Disks that hang outright begin no term, since a pre-vote's answer waits for them. The wait is long only after three failed terms, and only if no replica is left outside the last.
