# N176. With `--despite`, a dose whose line was missing could end its day early

**Showed.** In an attempt at [N50](N50-replayed-dose-counts-from-confirm-time.md), whose first fix caused it. A snapshot with memory held an order for a free drug, which had its formulary's reply. Ten hours later the machines
were resumed, and the dose left before any witness had spoken. The cabinet's log lacked its line, and the operator went on despite that. The dose stopped counting before its day was over.

**Cause.** Only lines show how far the cell was behind. All that were left were from before the snapshot, so the ten hours aged this dose too. A bill would have shown the lag, but it had none.

**Fix.** If a log lacks an act, and no line follows that act, the cell is shown it as a line with no time (`showUnseen` in operator/lag.go). See [N92](N92-untimed-line-hides-the-lag.md) for those.

**Test.** `TestAFreeDoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughItsLineIsMissing`. `TestAPromptBillShowsThatADoseWhoseLineIsMissingLeftBeforeTheLostTime` checks that a bill still bounds it.

**Cost.** If that dose did leave before the snapshot, doses count for longer by the lost time. N50 shows that nothing can tell the two apart.

**Reviewed.** A second model saw the first test fail without the fix. At first the fix covered only an act that was stamped after every call which the log has, and one wrong clock defeated that: see [N192](N192-fast-stamp-hides-a-missing-line.md).
