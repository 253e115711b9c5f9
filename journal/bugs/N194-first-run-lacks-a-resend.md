# N194. A resent dose ends its day early if the first of two runs of `unfence` lacked its lines

**Showed.** In a review of [N50](N50-replayed-dose-counts-from-confirm-time.md), whose fixes caused it. A dose left at the end of ten lost hours. The machines were resumed with their memory, and its resend came while
the cell was behind. `unfence` was given logs that had been copied before the dose left, died before it lifted the fence, and was run again with whole logs. The dose counted for 14 hours.

**Cause.** No line showed how far behind the cell was when the resend came, so the first run took the correction back. The second found the resend's lines, and the order kept the date that the cell had given it (`takeOver` in engine/trace.go).
With one run the resend fails, and `reconcile` later dates the dose by its line.

One run with whole logs could do the same on a small scale. Of two resends that came 20 seconds apart, the last line was the later one's, and the earlier dose ended 20 seconds early.

**Fix.** A page only marks each correction with the lag that its lines show (`noteLag` in engine/confirm.go), and the cut is made as the fence is lifted. Until then the mark can only grow, and each task that keeps its own date
raises it to its own lag (`allowForLag`). The mark is on the correction, so a run does not cut one that was made after its last page. An earlier fix kept a cell that remembers no call from cutting while it held any task. That reopened a case of N50, and is no longer needed.

**Test.** `TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedIt` and `TestTheEarlierOfTwoResendsThatCameWhileTheCellsTimeWasBehindCountsForAWholeDay` fail without the fix.
`TestAResentDoseCountsForAWholeDayThoughTheFirstRunsLogsLackedItAndTheCellHadMadeNoCall` fails if both fixes are taken out. The traps are `TestAReplayedDoseCountsForAWholeDayThoughTheTimeWasPutRightBetweenTwoRuns` and
`TestALoggedDoseIsWithinItsLimitThoughTheTimeWasConfirmedOverTheLostTimeAndTheSystemsClocksAreFast`.

**Cost.** A correction has one more field, which is part of format 11. While the pages run, a task whose line has no time, or one later than `confirm-time`, sees a window that is longer by the lost time.
The pharmacy's rules don't check an order again whose release is logged. Rules that don't ask `Call.Logged` may not reach such a call: with that check taken out, the last test's order ends as `unexplained` with an incident, which it did not before this fix.

**Tests replaced.** The waiting order's case of `TestTheLostTimeAgesADoseThoughTheCellRemembersNoCall` is now `TestTheLostTimeAgesADoseThoughTheSnapshotsOnlyOrderWasWaiting`, with the same steps and bounds.

**An attempt** dated the order by the later of its own date and its line's. But a replay then changed the `admitted_at` of an order that was waiting in the backup, which a client may have seen
(`TestAnOrderThatWasWaitingInTheBackupKeepsItsDateAfterAReplay`).

**Reviewed.** A second model saw the earlier fix's test fail without it, and checked the moved case's steps and bounds. That model then made the fix above.

**Reviewed again.** A third model played 1,000 random histories, with 3,010 doses, against this fix and against the engine of 4a0cfc73. They had resends and new doses while the cell was behind, runs that died or took only their first traces,
logs that were copied too early, `confirm-time` forward and back between runs, a second restore with memory, and outages. The engine was also restored from its saved state before every entry, and always agreed. No last run was refused,
and no mark outlived the fence. Each dose was looked for at five times, from three hours to three seconds before the end of its day. None was missed where 4a0cfc73 still counted it, and 38 that ended early there no longer do.

154 doses ended early in both, all in histories with an outage of the whole cell after it was resumed. In those that were read, the cell first heard right clocks after that outage, so it took its lag for time that it had been off.
That is [N197](N197-reboot-while-behind.md), which is open.

The uncut window of a source whose run died made no new wait: once it has taken a page, such a cell refuses the copy until its fence is lifted, as it did at 4a0cfc73. But two cells can wait for each other, with or without this fix: see [N195](N195-swapped-hospitals-wait-for-each-other.md).
The cost to rules that don't ask `Call.Logged` was read, and not played. That method already asks rules not to turn a logged task down, the call is not made again, and an incident is raised, so it is not listed as a bug. The library's guide now says what to do.
