# N20. A dose counted twice after a replay

**Showed.** A fresh seed of the simulator failed with "after the replay h0/o74 counts 2 times".

**Cause.** In the lost time a hospital arrived, and a move back began. One of its pages carried a chart with a dose whose order had not ended, and so had no
record yet. The restored cell copied the hospital again from there, chart and all, and the replay then rebuilt the order and added its dose once more.

**Fix.** A task that a replay restarts first dropped the copied entries that bear its id. Since [N52](N52-copied-state-is-changed-again.md), such an entry is not copied again at all.

**Test.** `TestADoseThatAnUnfinishedMoveCopiedWithoutItsRecordCountsOnceAfterAReplay`. The seed passes too.

**Cost.** None.

**Reviewed.** An order that is rebuilt *before* that one still read the copied dose, and nothing came of it: a replayed order passes the checks, and takes its `daily_total`
from the cabinet's line. `TestAnOrderThatIsRebuiltEarlierOwesNothingToADoseThatAnUnfinishedMoveCopied` shows that. Other applications were not as safe: see [N52](N52-copied-state-is-changed-again.md).

A third model read that test and ran it again, and tried no other case.
