# A killed backup blames a checkpoint

Open. In the `backup` scenarios, replicas logged four times `ERROR could not answer a client error="no checkpoint was written in time"`. Each came within 7 s of the replica's start, though it waits 20 s for a checkpoint.

Those scenarios kill `unidose backup` at about that time. `awaitCheckpoint`, in `internal/node/replicad/dump.go`, gives that error however its context ends, so a client that hangs up passes for a slow disk.
No order or backup is harmed. The wait should give its context's cause, and a client that has gone should not be logged as an error.

It was left so that the product stays the one that [was checked](../check-of-c5cbdcfc.md). To see it, run `outsider/run backup --keep DIR`, and search the replicas' logs.
