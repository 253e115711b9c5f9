# C12. One long chart slowed every hospital

**Showed.** `one-long-chart-starves-other-hospitals.py`: one hospital sent 800 orders a second for one patient, over 1,800 drugs. Within 70 s another
hospital's median wait grew tenfold.

**Cause.** A history was one stored value. Each read decoded all of it, and each dose copied all of it, on the loop.

**Fix.** Each tag's entries are stored under a key of their own, and the history's key lists the tags (`internal/core/engine/shelf.go`). An order
reads and writes only the drugs that it uses. Reads of all tags, moves and amendments go through the list, and put the entries back in order. An
expiring record prunes its own tag and the oldest others, so a history still goes with its last record.

**Test.** `TestAnOrderRewritesOnlyItsOwnDrugsPartOfALongChart`. `TestAChartKeepsItsOrderAcrossDrugsAndMoves` and `TestAChartIsGoneWithItsLastRecord`
hold what must not change.

**Cost.** The stored format changed. A patient's first dose of a drug writes two keys, and not one, and an order reads one key for each drug that it
looks for.

**Tests replaced.** None, but the serial check's lone machine gave every task position 1. It now counts positions, by which a history is ordered.

**Reviewed.** A second model read pruning against slow tasks, amendments and moves, and found no entry that is lost or kept too long. The lone
machine is no less strict for counting positions, and the planted bug only follows the new layout.
