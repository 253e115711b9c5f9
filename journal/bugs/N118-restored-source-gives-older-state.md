# N118. A source that was restored gives a restored destination older state than it has

**Showed.** In a review of [N52](N52-copied-state-is-changed-again.md), by a random search of moves and restores among three cells. A hospital moved from a to b, back, and to b again.
Cell a was restored from before the move back, and later b from before the last move. An order that b had kept was `dispensed`, and its dose was missing from the chart. Plain values went back in the same way.

**Cause.** A copy that is made again takes the place of the destination's own values and histories. Here the source has forgotten the tenant's last stay, so its state is the older.
The replay does not make up for it, since the destination still has those tasks' records.

**Fix.** None yet.

**Test.** `stale_source_test.go`, among the known bugs.

**Cost.** None.

**Still open:** all of it. It was found too late for an attempt in code, so it is not given up. To try: a page that is given again says which stay its state is from, and a destination that
remembers a later one keeps its own values and histories. If neither remembers the latest, a history may need the entries of both.
