# N934. A replica that was left behind kept a standby shim idle

**Found by** an independent model's test of the core, first by chance under random cuts.

**Showed.** The cabinet's shim lost a3 and a4, and a5 lost its peers but not that shim. Four replicas reached each other and the standby. None of ten orders was dispensed in 45 s.
With a5 cut off from the shim too, which is the worse fault, all ten were.

**Cause.** The shim heard three replicas, so it kept its epoch, and only two called it silent, so the leader left it open. But a5 applied nothing, and so never voted.

**Fix.** A shim counts a replica only if that has lately been fresh, or has spoken while no replica was: `canVote` in `shim/cell.go`. The same count closes an epoch, opens one, and says that a shim is able.
So the shim lets go, and does not win the next epoch. Any three replicas include one of those that keep the cell going, so a shim with three always learns that it goes on.

**Not chosen.** The leader could close an epoch whose holder is heard by too few of the replicas that it feeds. That puts the calls in doubt, where the shim can say which it forwarded, and the shim would open the next epoch at once.
To count only fresh replicas would close every epoch in a stall of the whole cell. To count only those that serve would close epochs under overload, when followers lag but still vote.

**Cost.** None in a whole cell, and no version. The standby has the work about 2 s after the cut: three elections for the replica to turn stale, and one `silence`.

**Tests.** The simulator's `TestAStandbyTakesOverFromAShimWhoseThirdReplicaIsCutOffFromItsPeers` failed on all eight seeds before. `TestAShimKeepsItsEpochWhileNoReplicaGetsAnywhere` holds the stall.
The random runs drew such cuts already, but demand progress only after healing them.

**A replica that is far behind** was a lead of the same test. One that works off a backlog, or is fed over a thin link, applies old ticks, and so called itself fresh though its votes came too late.
It no longer does while three trusted peers are over 3 s ahead of it. Under overload the followers lag together, so no three are. `TestAReplicaThatIsFarBehindAMajorityDoesNotTellAShimThatItKeepsUp` holds what it tells the shim. A second model saw it fail with the fix undone. We did not play it on real processes.
