# N71. An outvoted replica that restarted forgot it, and its state was copied

**Showed** in the simulator, on review of [D3](D3-diverged-leader.md). A diverged leader was outvoted, and restarted within the second, while the two sound replicas
were down. It fed the two that were behind, and no replica stopped for it afterwards.

**Cause.** The verdict was saved with the next checkpoint, but the checkpoint that it was about was on the disk already.

**Fix.** The verdict is kept in the log's head, which is synced as soon as the verdict changes. A checkpoint no longer has it.

**Test.** `TestAnOutvotedReplicaThatCrashesComesBackWithoutItsMistake`, since [such a checkpoint is no longer written](../confirmed-checkpoints.md).

**Cost.** The log's head has one more field. A replica whose disk was sound, and only its memory wrong, now
stays outvoted after a restart until a poll clears it.

**Reviewed.** A second model read the fix. A disk that is copied to another replica is refused by its label, so no verdict goes with it, and a crash just after a snapshot can only
keep a verdict too long.
