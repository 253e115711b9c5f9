# N65. A dose whose reply a restored cell never heard stopped counting early

**Showed.** In a review of [N50](N50-replayed-dose-counts-from-confirm-time.md), which caused it. A snapshot with memory held an order that had its formulary's reply.
Ten hours later the machines were resumed, and the dose left before any witness had spoken. Its reply was lost. After the replay, the dose counted for only 14 hours.

**Cause.** Only answered calls showed how far the cell's time had been behind. All of those were from before the snapshot, so the ten hours aged the order too.

**Fix.** The lines of an order that the cell has not finished show it as well. The cell finds a line's order by its id, since a replay drops the calls that were out.

**Test.** `TestADoseThatLeftUnheardWhileTheCellsTimeWasBehindStillCountsForAWholeDay`. It fails without this fix, and passes without N50's.

**Cost.** If an unfinished order's call came late in the lost time, doses count for longer by that delay. A deferred bill is now passed over: see N50.

**Reviewed.** A second model read it against a second page, a second correction, a moved hospital and a line with no time. The last ended a dose early: see [N92](N92-untimed-line-hides-the-lag.md).
