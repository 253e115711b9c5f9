# N270. Five blank disks with no witness founded a new cell, which released a resent dose again

**Showed** on real processes. After one order, every replica and shim was killed, emptied and started by its usual command. The resend got 200, and the cabinet's log had two releases.

**Cause.** Only a witness could fence a cell. With the shims' disks gone too, the loss looked exactly like a first start.

**Fix.** Blank disks start fenced, unless they show a right to be new that is used once. [Founding](../founding.md) has the design.

**Test.** `TestACellIsFoundedOnceAndBlankDisksAreThenFenced` on real processes, and `TestBlankDisksAreFencedThoughEveryWitnessIsLost` in the simulator.

**Cost.** A new cell whose replicas run from bundles needs one more command, `found`.

**Reviewed** by a second model, on real processes. These starts all served: any order and pace, up to two folders emptied before or after, 28 runs that killed all five up to three times in their first 1.6 s,
`--cells 2`, `grow`, and bundles with `found`. Three replicas alone wait for the other two, as they did before. Blank disks were fenced after `grow`, after bundles were handed out again, after a folder made with `--data` was redeployed, and after an upgrade.

It found one way through, [N370](N370-copied-data-folder-leaves-a-charter.md). It also saw the limit that [Founding](../founding.md#what-is-left) states: the dose left again when a copy of `data` from before the founding came back, with the markers and the shims' disks lost.
That is so even if the replicas' own folders are elsewhere, and the whole deployment's folder is redeployed. The guarantees now say it.

The changed tests and the simulator's restore are as strict as they were. But `spare-unwitnessed` no longer reached the move that finds a serving cell without its records, since its blank cell is now fenced first.
`spare-old-unwitnessed` plays that with old disks.

## The copy from before the founding

An independent model's test of the operator's tools played that copy on real processes: the resend got 200, and a second dose left.

**Fix.** `init` notes beside each charter when that very file was created, which no copy can keep. A replica takes no charter that is a copy in the place of that file, so the cell starts fenced. `found` still takes it, on a person's word that the cell has never served.
The inode's number would not do, since ext4 gives a deleted file's number to the next. A charter that lapses would miss a prompt loss, and stop a slow first start.
A folder that is renamed keeps its charters. Those of an earlier build's `init` have no note, and work as before.

**The first form** refused every copy. An independent model showed that this fenced a new deployment which had only been moved to another file system, though a node's one command must start it the first time.

**Cost.** A deployment that is copied to the same path before its first start, as into an image, needs `found` once.

**Test.** `TestADeploymentThatIsPutBackIsFoundedOnlyByAPerson`. A second model saw it fail with the fix undone.

**Still open, and no fix is possible:** a copy that is installed at another path for the second time, or a snapshot of the volume. With every witness lost, each is just what the first installation was, and that must serve.
So is any copy on a file system that keeps no time of creation. `testdata/known-bugs/run N270` plays the first.

**Closed** by [the lapse of the right to found](../real-systems.md#the-right-to-found-lapses). What is left has a proof, which was checked anew, and is a sentence of the fault model.
The reproduction is now `TestAFolderThatIsInstalledAgainAfterItsHourFoundsNoCellBesideARealSystem`.
