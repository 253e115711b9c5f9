# B175. Replaced machines deposed the true holders

**Found by.** An independent test of a0470668.

**Showed.** After three handovers, two holders and the shims lost their disks, and the replaced machines were started again. The five first machines formed a cell, the spares gave up their names, and six acknowledged doses left twice.

**Cause.** A machine went back to earlier holders if all five machines of those spoke of them. Blank and stale machines do.

**Fix.** A machine's holders only go forward, on any one machine's word. That alone leaves the five free to form a cell while the true holders are out of reach, so five replicas with three lost disks first hear the spares. See [the design](../holders.md).

**Test.** `TestTwoSparesAreBelievedAndTheMachinesThatTheyReplacedDoNotDeposeThem`, `TestMachinesThatKnowOfNoHandoverFormNoCell`, and `GOES_BACK` and `AWAITS_NO_SPARE` in `spec/holders.pml`.
