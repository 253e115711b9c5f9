# N198. A replica that has just taken a snapshot needs another if its leader dies

**Showed.** `slow-snapshot` broke `slow` at 7bf3d284, with the seed 660622: only 8 of the first 25 canaries were released in time. The host took nothing, though other scenarios ran beside it.
`keep_log_bytes` was 64 KiB, and one replica came back on an empty disk whose syncs took 0.3 s. Its snapshot took 9.5 s, and it was trusted as that ended. The leader and one more were killed at once.
The new leader sent it a second snapshot, which took 11 s. It was one of the only three, so the cell served nothing for 17 s, and then went on by itself. No order failed, and none was lost or doubled.
One replay with that seed, by itself, kept to the rule. It too took a second snapshot, of 9.8 s.

**Found by** the independent check.

**Cause.** Only the sender of a snapshot kept the entries that follow it ([N127](N127-snapshot-after-snapshot.md)). The other replicas kept `keep_log_bytes`.
By reading, the default of 24 MiB needs that much to be written during the snapshot.

**Fix.** A leader's heartbeat says after which entry each such peer needs the log, and the followers keep that too, under the same bound (`followFeeds` in internal/core/replica/snapshot.go). They stop when a leader's heartbeat
no longer says so, or 30 s after the last that did. One that is elected meanwhile goes on as if it had sent the snapshot.

A follower also keeps what follows its leader's newest checkpoint. Replicas write theirs in turn, so it could otherwise have dropped those entries before the snapshot began. That gap was found by reading: 30 seeds of the simulator's test did not meet it.

Both only put off the shortening of a log. A snapshot whose sender dies before it has arrived must still be sent again, as must one during which more than the bound is written.

**Test.** `TestAReplicaThatHasJustTakenASnapshotNeedsNoOtherWhenItsSenderDies` was the expected failure, and is unchanged. It, `TestFollowersKeepTheLogForAPeersSnapshotOnlyWhileTheirLeaderDoes` and
`TestFollowersKeepTheLogThatFollowsTheirLeadersCheckpoint` fail without the fix. `TestTheLogThatIsKeptForAPeerIsBoundedAndNeverStopsTheCell` now holds the followers to the bound too. 1,000 fresh seeds of the simulator passed.

**Replayed.** `outsider/run slow-snapshot` was played with the seeds 660622 and 660623. With the fix, the slow replica took one snapshot in each. Without it, it took a second under 660623, and its clients made 179,664 attempts where they
made 25,121 with the fix. All four runs kept to the rules, so the broken rule itself was not seen again.

**Cost.** While a peer takes a snapshot, or the leader's checkpoints are stuck, every replica may hold as much log as only the leader did: 192 MiB by default, in memory and on disk. A heartbeat has two more fields, which are part of format 11.

**Reviewed.** A second model saw the four tests fail without the fix, and checked that the moved test is unchanged and that the bound's test has only gained checks. With real processes under load, a wiped replica was frozen
for 5 s as it installed its snapshot, and the leader was killed. It took one snapshot in each of three rounds, and two in each with the build before the fix. No order was lost or doubled. `slow-snapshot` held with the seed 660623.
With 660622 it was played three times. Twice, on a machine that was badly short of processor time, the slow replica was not trusted within 40 s and some orders never ended, so no leader was killed. The build before the fix
was not played under that load. The third run, under less, held, and the slow replica took one snapshot. The bound on the log was not played with real processes.
