# N20. A dose counted twice after a replay

**Showed.** A fresh seed of the simulator failed with "after the replay h0/o74 counts 2 times".

**Cause.** In the lost time a hospital arrived, and a move back began. One of its pages carried a chart with a dose whose order had not ended, and so had no
record yet. The restored cell copied the hospital again from there, chart and all, and the replay then rebuilt the order and added its dose once more.

**Fix.** A task that a replay restarts first drops the copied entries that bear its id.

**Test.** `TestADoseThatAnUnfinishedMoveCopiedWithoutItsRecordCountsOnceAfterAReplay`. The seed passes too.

**Cost.** None.

**Still open:** by reading alone, an order that is rebuilt *before* that one still sees the copied dose. Its `daily_total` may then be too high, or it may raise an incident.
