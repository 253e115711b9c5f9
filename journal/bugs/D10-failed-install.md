# D10. A snapshot that failed to install ended in a panic

**Showed.** `failed-install-panics.py`. A full disk at `Install` gave "requested index is unavailable due to compaction", and no line named the disk.

**Cause.** The log had restarted at the snapshot and the applier had not, yet the rest of the turn and the shell went on using the core and the closed store.

**Fix.** `Replica.Err` is kept for good, and `Flush` then does no work. The loop asks for it before every socket and event, and the shell's `flush` returns at
once. A `Call` during which the core fails reports false, so what it read from a failing disk is not used.

**Test.** `TestASnapshotThatCannotBeInstalledStopsTheReplicaForThatReason`, `TestNothingReachesACoreThatHasFailedEvenInTheSameTurn` and
`TestACallDuringWhichTheCoreFailsReportsFalse`. The script holds.

**Cost.** None.

**Reviewed.** A second model read the paths from a failed `Install` to the core, the shell and the next start, and found nothing.
