# N145. `move` blamed a timeout when it had fenced its destination

**Showed.** On playing [N118](N118-restored-source-gives-older-state.md)'s dead third cell with real processes. The runbook has the operator run `move`, which fences the restored cell again. It ended with
`context deadline exceeded`, and did not say that the cell was now fenced. With the third cell taken out of the configuration, nothing said that an older state had been copied.

**Cause.** The mover looked for a fence only after a step was refused as out of step. A real cell that is fenced answers 503.

**Fix.** It looks after any failure of that copy. And a copy names a cell that it passes over because the configuration lacks it.

**Test.** `TestAMoveSaysThatItHasFencedADestinationThatThenStopsAnswering` and `TestACopyNamesARemovedCellThatHadALaterStay`.

**Cost.** None.

**Reviewed.** A second model read it against the real client, whose patience is for each request, so that the look for a fence has time of its own. If the copy fails for another reason
while the cell is fenced, the message hides that reason, but is true. Both tests pass, and none was replaced.
