# N270. Five blank disks with no witness founded a new cell, which released a resent dose again

**Showed** on real processes. After one order, every replica and shim was killed, emptied and started by its usual command. The resend got 200, and the cabinet's log had two releases.

**Cause.** Only a witness could fence a cell. With the shims' disks gone too, the loss looked exactly like a first start.

**Fix.** Blank disks start fenced, unless they show a right to be new that is used once. [Founding](../founding.md) has the design.

**Test.** `TestACellIsFoundedOnceAndBlankDisksAreThenFenced` on real processes, and `TestBlankDisksAreFencedThoughEveryWitnessIsLost` in the simulator.

**Cost.** A new cell whose replicas run from bundles needs one more command, `found`.
