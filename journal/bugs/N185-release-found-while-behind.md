# N185. A release that `reconcile` found while the cell was behind ended its day early

**Showed.** In an attempt at [N50](N50-replayed-dose-counts-from-confirm-time.md), whose first fix caused it. Machines were resumed from a snapshot that was ten hours old. Before `confirm-time`, `reconcile` found a second
release of an order that the cell remembered, from the end of the lost time. After the replay, that dose stopped counting before its day was over.

**Cause.** Evidence is dated no later than the cell's time, so the dose was dated ten hours early. Only the cell's own calls showed how far it had been behind, and the replay took the correction back.

**Fix.** An incident that is dated as of when it was raised, and no earlier than the latest call, counts like a line with no time (`measureLag` in engine/confirm.go).

**Test.** `TestASecondReleaseThatWasFoundWhileTheCellsTimeWasBehindCountsForAWholeDay`.

**Cost.** The other doses then count for longer by the lost time. To confirm the time before `reconcile` avoids that. It is part of format 11.

**Reviewed.** A second model saw the test fail without the fix, and read the comparison against evidence with no time, a late reply and a later call of the cell's own. A second run of `unfence` undid the fix,
since a replayed order then passed for the latest call: see [N191](N191-second-replay-hides-the-lag.md).
