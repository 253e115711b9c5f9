# N92. A line with no time hid how far a restored cell's time was behind

**Showed.** In a review of [N65](N65-unheard-dose-ends-its-day-early.md), and then in a test. A dose left ten hours after the snapshot, when the machines were resumed. Its line in the cabinet's log had no
time, and an earlier line had one. After the replay the dose counted for only 14 hours.

**Cause.** The log's latest line was picked by its time, so the earlier one stood for both.

**Fix.** A line with no time takes the place of those before it (`operator/search.go`). The cell takes it as of now, and so ages nothing by the lost time.

**Test.** `TestADoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughItsLineHasNoTime`.

**Cost.** If that is a log's last remembered line, doses count for longer by the lost time, as they did before [N50](N50-replayed-dose-counts-from-confirm-time.md).

**Reviewed.** A second model read it against a dated line that follows one with no time. That takes its place, which is right, since a log is in order. Only its test was run.
