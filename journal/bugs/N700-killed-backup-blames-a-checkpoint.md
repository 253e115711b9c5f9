# A killed backup blames a checkpoint

Fixed. In the `backup` scenarios, replicas logged four times `ERROR could not answer a client error="no checkpoint was written in time"`. Each came within 7 s of the replica's start, though it waits 20 s for a checkpoint.

Those scenarios kill `unidose backup` at about that time. `awaitCheckpoint`, in `internal/node/replicad/dump.go`, gave that error however its context ended, so a client that hung up passed for a slow disk.
No order or backup was harmed.

The wait now gives its context's cause, and a client that has gone is not logged as an error. `TestRestoreRefusesClearlyAndOldMachinesAreFenced` hangs up on five backups, and failed without the fix.
