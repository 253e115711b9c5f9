# N3071. Stale machines did not wait for a first machine

**Found by.** An independent test of the cure of [the holders](../holders.md).

**Showed.** As B175, but one true holder was a first machine that had come back as a spare. Six doses left twice.

**Cause.** Five replicas with three lost disks waited only for the file's spares, of which one may be silent.

**Fix.** They count every machine that holds no name. First machines are excused only if no spare is silent, and the two whole replicas have run on since the cell last served. The design says what that leaves.

**Test.** `TestMachinesThatKnowOfNoHandoverWaitForAFirstMachineToo`.
