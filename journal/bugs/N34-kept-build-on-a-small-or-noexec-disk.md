# N34. The kept executable took a small disk's last room, and would have stopped a replica on a `noexec` disk

**Showed.** While reviewing R6. On a disk of 89 MiB, the copy took 50 and left the state 3, so the next checkpoints had nowhere to grow. From reading, a replica
whose copy could not be executed stopped in order to execute it, and then ended with the error.

**Cause.** The copy was made whenever it fitted, and only its hash was checked.

**Fix.** A copy is made only if ten would fit, and after the old ones are dropped. It counts only if the system says that it may be executed
(`internal/node/store/builds.go`). Otherwise the replica warns at its start and runs on, and the turn to go back passes to the next one.

**Test.** `TestNoCopyTakesTheLastRoomOnADisk` and `TestNoReplicaGoesBackToACopyThatMayNotBeExecuted`. A real replica ran under load on a `noexec` disk, and kept
no copy.

**Cost.** A replica with under about 500 MiB free keeps no copy. If none has one, a power cut during an upgrade needs a person, as it did before R6 was fixed.

**Reviewed.** A second model read the fix against a torn copy, a full disk and a copy that is already there, and found nothing. No case was run.
