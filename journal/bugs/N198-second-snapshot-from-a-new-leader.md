# N198. A replica that has just taken a snapshot needs another if its leader dies

**Showed.** `slow-snapshot` broke `slow` at 7bf3d284, with the seed 660622: only 8 of the first 25 canaries were released in time. The host took nothing, though other scenarios ran beside it.
`keep_log_bytes` was 64 KiB, and one replica came back on an empty disk whose syncs took 0.3 s. Its snapshot took 9.5 s, and it was trusted as that ended. The leader and one more were killed at once.
The new leader sent it a second snapshot, which took 11 s. It was one of the only three, so the cell served nothing for 17 s, and then went on by itself. No order failed, and none was lost or doubled.
One replay with that seed, by itself, kept to the rule. It too took a second snapshot, of 9.8 s.

**Cause.** Only the sender of a snapshot keeps the entries that follow it ([N127](N127-snapshot-after-snapshot.md)). The other replicas keep `keep_log_bytes`.
By reading, the default of 24 MiB needs that much to be written during the snapshot.

**Fix.** None has been tried. Followers would have to learn what the leader is keeping, and for whom.

**Still open:** all of it.

**Test.** `testdata/known-bugs/disks/second_snapshot_test.go` is expected to fail. It counts snapshots in the simulator, and does not time the stop. Without its two crashes it passes.

**Cost.** None.

**Reviewed.** A second engineer read the test and this account, and sees no small fix. Every follower could keep 192 MiB whatever the setting, which would leave the setting no meaning. Anything less needs a new message.
