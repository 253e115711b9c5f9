# D9. A cell that restarted with a smaller `keep_log_bytes` never served again

**Showed.** `smaller-kept-log-wedges.py`. Five replicas with 120 MiB of log started with the setting at 1 MiB, and answered 503 for good.

**Cause.** A full log takes no entry, and is shortened only after a checkpoint, which needs a new entry to be committed.

**Fix.** The limit is counted from the size that the log had at the start, until checkpoints have shortened it. To shorten it at the start would not do where
the excess lies beyond the checkpoint, as after checkpoints were stuck on every disk.

**Test.** `TestACellThatStartsWithLogsBeyondTheirLimitServes`, with the excess on either side of the checkpoint.

**Cost.** A replica whose checkpoints are stuck may hold 64 MiB more after each restart.

**Reviewed.** A second model read how the limit behaves after a snapshot, after stuck checkpoints and over several restarts, and found nothing.
