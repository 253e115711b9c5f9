# N116. Each change of leader on slow links lost time

**Showed.** In the simulator, in a review of [N56](N56-mended-links-age-a-task.md). Every link had taken 0.9 s each way since a power cut. Six changes of leader put the cell 2.4 s further behind, so orders outlasted their deadlines.

**Cause.** N56's fix passed over the rise of the new leader's reading, but counted the fall of the former one's. The machines went into arrears one by one, until they were most.

**Fix.** A reading that falls as its doubt rises is passed over too, as far as three machines that are as sure as before have counted (`passOverRevisions`).

**Test.** `TestChangesOfLeaderOnSlowLinksLoseNoTime`. The scenario now loses nothing.

**Cost.** None. Where fewer than three stay as sure, as with two replicas down, a change of leader can still lose up to the delay, which the slew makes up.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third played random changes of leader, 40 to a run. On links that were all as slow, the lag never passed one delay. On links of 0.1 to 0.9 s, fewer than three readings may stay as sure even with all five up,
and the lag reached 15 s, or 20 s in a search that had runs with a replica down. That is the cost above, at up to half a second a change. The cell's time never ran ahead.
