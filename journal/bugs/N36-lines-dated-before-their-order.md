# N36. A replay made a call again, because its line seemed older than its order

**Showed** in the simulator, for an application whose only calls were deferred. A task was admitted while its cell's time was ahead by more than
the retention, and was parked. The time was put right, its call was made, and the cell was restored. After the replay the call was made again.

**Cause** A replay takes lines that are a whole retention older than a task for those of an earlier task under the same id. It went by the times alone.

**Fix** A line whose id bears the task's own cell and position, or admission number, is never an earlier task's (`precedes`).

**Test** `TestALineThatBearsAnOrdersPositionIsItsOwnWhateverItsTime`, in which an order was billed twice.

**Cost** None.

**Reviewed.** A second model read the fix, and looked for an earlier task that bears the later one's number, through early calls, moves and restores. That needs a task to stay unplaced for a whole retention, or numbers that are used again and coincide. No case was run.
