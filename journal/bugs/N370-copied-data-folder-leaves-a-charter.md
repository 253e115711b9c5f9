# N370. A data folder that was copied to a volume left a second charter behind

**Showed** on real processes, in the review of [N270](N270-blank-cell-is-founded-again.md). After `init`, `data` was copied to another volume and `unidose.toml` was edited to match.
The cell took an order, and then every replica and shim lost its disk. The blank replicas founded a new cell, and the resent dose left again.

**Cause.** A replica that had a charter left alone the one in the deployment's folder, taking the two for one file. After the loss it took that one.

**Fix.** It asks whether the two folders are the same, and otherwise spends the charter in the deployment's folder.

**Test.** `TestAReplicaGetsItsCharterOnceWhateverBecameOfItsDataFolder`. [Charters have since left the data folders](../founding.md#beside-the-disks-and-not-on-them), so no copy of one has any.

**Checked** by another model, by reading. It found no error. A data folder that is missing or unreadable counts as another folder, and the charter is spent before it is granted, so a crash between the two leaves none.
