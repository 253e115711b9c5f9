# N920. A restore passed over the log of an instance that only another cell calls

**Found** by an independent model's test of the operator's tools. After the backup a hospital moved, and got systems that only its new cell called. Both cells were restored. `unfence` replayed nothing, and six of six doses left twice.

**Cause.** The old cell owned the hospital again, and read only its own instances' logs. The new cell read the right logs, and took the lines for another cell's business.

**Fix.** `unfence` demands the logs of every cell that shares a system with this one. It refuses while one of the cell's hospitals is listed at an instance that the cell does not call, and names the table to edit.
The cell is still given only its own instances.

**Cost.** More logs to fetch where cells have instances of their own.

**Test.** `TestAReplayReadsTheLogOfAnInstanceThatOnlyAnotherCellCalls`.
