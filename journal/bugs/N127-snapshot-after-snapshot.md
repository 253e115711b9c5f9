# N127. With a short log, a replica that is slow to take a snapshot never catches up

**Showed.** In the recorded check's `bad-table` at 917abaa, with the seed 363853 and `keep_log_bytes` at 64 KiB. Two replicas installed one snapshot after another for 45 s, and 407 orders had not ended
when their sender gave up. None was lost or doubled. The machine was overfilled, since scenarios of an aborted run were still going, and each snapshot took 2 s. That may be why those orders waited.

**Cause.** While a peer takes a snapshot, the leader keeps only eight times `keep_log_bytes` (`catchUpFactor`). If more than that is written before the peer asks for what follows, it needs another.
The default of 24 MiB leaves 192.

**Fix.** None has been tried yet. The leader could keep the entries that such a peer still needs, up to a bound that does not shrink with the setting.

**Test.** `snapshot_after_snapshot_test.go`, among the known bugs, sees 17 to 20 snapshots in 20 s. With 128 KiB of log in place of 1 it passes.

**Cost.** None.

**Still open:** all of it.
