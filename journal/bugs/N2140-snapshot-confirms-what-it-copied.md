# N2140. A peer that came by snapshot confirmed entries that it had never decided

**Found** by the fresh seed 3725931867876.

**Showed.** Only two replicas had decided entry 263. A third took a snapshot of entry 267 from one of them, and told a digest of entry 281. "A later digest covers the earlier ones" then made three, and an answer of entry 263 left.

**Cause.** That holds only as far back as the peer's checkpoint.

**Fix.** A peer says after which entry it has decided for itself. An entry is confirmed only if two peers decided that very one. The check was right, and is unchanged.

**What it can't give.** Once three have decided a later entry alike, the older state passes with it, though one of them copied that. To send only confirmed snapshots would end this. But a cell that starts with two disks and a blank one has confirmed nothing, and could then never serve.

**Broken** by an independent model's `TestOneWrongReplicaDoesNotBecomeThreeThoughNobodyHasOutvotedIt`, in just that way, and then closed by [confirmed checkpoints](../confirmed-checkpoints.md).
