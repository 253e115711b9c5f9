# N928. `unfence` refused whole logs if a hospital came from an instance that the cell never called

**Found** by an independent model's test of the operator's tools. The shared billing log had the hospital's earlier bills, and `unfence` missed their cabinet lines. It also refused the log that had them.

**Cause.** That of [N920](N920-restore-skips-another-cells-instance.md).

**Fix.** The same.

**Cost.** None more.

**Test.** The last step of `TestAReplayReadsTheLogOfAnInstanceThatOnlyAnotherCellCalls`.
