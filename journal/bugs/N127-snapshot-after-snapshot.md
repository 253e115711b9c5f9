# N127. With a short log, a replica that is slow to take a snapshot never catches up

**Showed.** In the recorded check's `bad-table` at 917abaa, with the seed 363853 and `keep_log_bytes` at 64 KiB. Two replicas installed one snapshot after another for 45 s, and 407 orders had not ended
when their sender gave up. None was lost or doubled. The machine was overfilled, since scenarios of an aborted run were still going, and each snapshot took 2 s. That may be why those orders waited.

**Cause.** While a peer took a snapshot, the leader kept only eight times `keep_log_bytes`. If more than that was written before the peer asked for what follows, it needed another.
The default of 24 MiB left 192.

**Fix.** The leader keeps the entries that each such peer still needs (`tendFeeds` in internal/core/replica/snapshot.go), up to eight times the setting or 192 MiB, whichever is more. It stops
once the peer has reached the leader's checkpoint, the transfer has failed, or 30 s have passed since it ended. So a peer that has caught up holds nothing back, where the log used to stay long
for those 30 s. What a checkpoint has left for a peer does not count toward a full log, or the leader would stop taking entries, as in [D9](D9-smaller-kept-log.md).

**Test.** `TestAReplicaThatIsSlowToTakeASnapshotCatchesUpFromAShortLog` saw 7 to 9 snapshots in 10 s under the old bound, and demands one. `TestTheLogThatIsKeptForAPeerIsBoundedAndNeverStopsTheCell` holds the bound.
When `bad-table` was played again with that seed, each snapshot took 2 to 3 s, and the two replicas installed one and two, from different leaders, and then served. That machine was overfilled too, so the run
still broke the rules that go by time. The snapshots were therefore not the only reason why orders waited.

**Cost.** Under a small setting, a leader may hold up to 192 MiB of log during a snapshot, in memory and on disk, as it does by default. A snapshot during which more than that is written still needs another.

**Replayed.** `outsider/run slow-snapshot --seed 717491` was broken at 275780e, where the slow replica took four snapshots and was not trusted in 40 s. With the fix it took one, and the run held.

**Reviewed.** A second model deposed a leader whose transfer never ended, and wrote 320 MiB. Its log stopped growing at the bound, the cell served, and the log shrank 30 s after the transfer
was reported. So a peer that hangs can keep that much log on a former leader too, for as long as it hangs. By reading, `keptBytes` never passes the larger of that bound and what the replica
started with, and each checkpoint leaves room.

**Tests checked.** A third model compared the simulator's test with `snapshot_after_snapshot_test.go` at 275780e, which it replaced. It allowed one snapshot where that allowed two, but it had a tenth of the load
and half the time, so it was not as strict. It now plays that script's load and timing too, and allows one snapshot under both. That takes about 80 s of one core.
