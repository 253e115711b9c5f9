# D3. A diverged leader was copied to two followers, and the sound replicas stopped

**Showed.** `diverged_leader_test.go`. Bad memory changed the leader's state while two followers were down. They came back, took its state, and outvoted the two
that were right.

**Cause.** Only three agreeing peers counted against a replica, and nothing was asked before a snapshot was sent.

**Fix.** A replica is *outvoted* while another digest of one of its checkpoints is commoner than its own (`internal/core/replica/divergence.go`). It is then
treated as behind, and sends no snapshot. It does not stop.
- A snapshot's checkpoint is chosen last. So the sender then waits four heartbeats for its peers' digests, asks again, and only then tells the receiver to
  install. No peer has to confirm it.
- Its heartbeats say so, and no leader hands over to it, or two such replicas would pass the lead between them
  (`TestTwoOutvotedReplicasDoNotPassTheLeadBetweenThem`).
- The verdict outlasts the silence of those who gave it, and is kept in the log's head, so it outlasts a restart too. It ends with a later poll that
  has three on its side, or includes them and has two. It also ends when all of them come back with empty disks, as in the runbook's recovery from one disk.

A replica that no two peers have yet contradicted can't know that it is wrong, so a state can still be copied if the sound replicas fall silent before its next
checkpoint.

**Test.** In the simulator, `TestALeaderThatDivergesWhileTwoAreDownIsNotCopiedToThem`, which catches the planted bug "an outvoted replica goes on as if it were
sound", `TestAnOutvotedReplicaSendsNoSnapshotWhileThoseWhoOutvotedItAreSilent` and `TestACellGoesOnFromOneDiskThatWasOutvoted`. In the core,
`TestALeaderThatIsOutvotedDuringASnapshotDoesNotStandByIt`.

**Cost.** A snapshot takes a quarter of an election timeout longer, and one more message. The log's head and a heartbeat each have one more field.

**Reviewed.** A second model read each rule that ends a verdict, and broke one: see [N32](N32-verdict-ends-with-a-lost-disk.md). A third played a restart
before the next checkpoint, which let the state out: see [N71](N71-verdict-lost-at-a-restart.md).
