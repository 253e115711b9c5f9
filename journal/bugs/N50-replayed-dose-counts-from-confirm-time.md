# N50. After a restore with memory, every replayed dose counted for 24 hours from `confirm-time`

**Closed by [the second model of time](../time-by-agreement.md).** The operator says `--passed`, and nothing is inferred. `TestTheLostTimeAgesAMovedDoseInACellThatHasMadeNoCall` is the reproduction, with that word added. The rest of this file is about the first model.

**Showed.** In a review of [the replay](R1-replay.md). Ten hours were lost, and a dose from early in them still counted after a day.

**Cause.** The machines' monotonic clocks went on from the snapshot, so `confirm-time` took all the lost time for an error in the cell's time. Such a correction ages nothing.

**Fix.** The command shows the cell each log's last line of a call that it remembers, or of an order that it has not finished. That line's time, less its order's admission, is the most that the cell was behind then.
A later correction is shortened to that, and to whatever of the cell's time three clocks don't bear out. To go by the forgotten orders' times instead would have aged a dose that left after the restore, before the fence.

**Test.** `TestADoseCountsFromItsReleaseThoughTheTimeWasConfirmedOverTheLostTime`, and `TestADoseThatLeftWhileTheCellsTimeWasBehindStillCountsForAWholeDay` for that trap.
`TestLostTimeOfUnderAnHourAgesADoseAsFarAsThreeClocksBearItOut` is for a short step.

**Cost.** A step of a replay has one more field. Doses from before the backup now rest on the systems' clocks too, as replayed ones do: they would stop counting early if all of those had been
as far behind as the cell. The format is 10, for the engine's part below.

**Four more cases** were fixed later. The last two are in `lost_time_test.go`, and the last made the format 11.

- *A deferred bill was made late in the lost time*, and looked like a call that left while the cell was behind. The command now passes over a call that follows its task's first act, since
  that act has a line of its own. If that line is missing the logs are refused. See `TestTheLostTimeAgesADoseThoughABillWasMadeLateInIt`, and
  `TestABillShowsThatADoseLeftWhileTheCellsTimeWasBehindIfTheCabinetsLogLacksIt` for the trap.
- *The snapshot had no order*, so no line was of a call that it knew. A correction shelters only what was dated before it. A cell that holds no task, record or incident when its replay
  begins therefore cuts its corrections to what three clocks don't bear out. See `TestTheLostTimeAgesADoseThoughTheSnapshotHadNoOrder`.
- *A bill was late, and `unfence` was given `--despite`.* Every bill was then used. But to go on without an act's line, the operator must name a call of that very task, so only the bills of the named tasks are used now
  (`showsLag` in operator/lag.go). See `TestTheLostTimeAgesADoseThoughABillWasLateAndAnotherOrdersLineIsMissing`. That work found [N176](N176-missing-line-hides-the-lag.md).
- *The snapshot's orders had ended with no call.* If a page brings no latest line, the cell cuts its corrections as an empty one does, provided that no history has an entry, every task that it holds is suspended, no incident is open and it has been in no move
  (`hasDatedNoEntry` in engine/confirm.go). To ask the histories themselves needs no new field, and covers an application that adds to one with no call. The record of an order that failed while the cell was behind is then kept
  for seven days by its own date, which is less by a true clock. See `TestTheLostTimeAgesADoseThoughTheCellRemembersNoCall`, and `TestADoseThatLeftWhileTheCellsTimeWasBehindCountsForAWholeDayThoughTheCellIsShownNoLineOfItsOwn` for the trap.

Another is [N88](N88-nothing-to-replay.md).

**Was still open:** doses count for longer than their day, by up to the lost time, in two narrow cases, and as the cost of [N185](N185-release-found-while-behind.md), [N191](N191-second-replay-hides-the-lag.md) and [N192](N192-fast-stamp-hides-a-missing-line.md).

One is that `--despite` names a dose's own order, and its bill came late, or it was the last dose and has no bill. If the dose's line is missing, no rule can mend that. Say that the dose left just before the snapshot,
and its bill was made ten hours later, once the machines were resumed. Or say that both were made then, with the wall clocks still as the snapshot had them. The cell's state and the remaining lines are the same,
and in the second history the dose has its whole day to run. The same holds with no bill at all.

The other is a cell that has been in a move and has made no call of its own, as just after its first hospital has come. `moved_dose_test.go` shows it.
A moved dose was dated by another cell, which may have been as far behind, and its latest line hides that if it was put right in between. So the cell needs the time of every line.

**An attempt** at that case failed. A replay shows the cell the lines of moved orders anyway. So the cell kept the greatest lag among them, and if it had been shown no call of its own, it cut its corrections to that when the fence was lifted.
With whole logs that ended the day on time, both for a moved dose and for a cell whose orders had all failed. But a cell does not list the calls of moved records, so logs that lack them give no sign.
A moved dose that had left while both cells were ten hours behind then stopped counting early, which is the worse mistake. `TestAMovedDoseThatLeftWhileBothCellsWereBehindCountsForAWholeDayAfterAReplay` has that trap.
That also shows that no rule can cut unless it has checked each moved dose against a line: if the line is missing, the cell's state and the logs are the same whether or not both cells were behind.

**A second attempt** did check them. A cell listed the calls of moved records too. If the logs had no call of its own, the command showed it the moved line with the greatest lag, and a line with no time if one was missing.
That passed `moved_dose_test.go` and the trap above. But a dose may be in no record. While both cells were ten hours behind, the source was told of a second release, and dated it by its own time. It was put right, served another order,
and handed the hospital over. Every listed line then showed no lag, and that dose stopped counting early (`TestAMovedIncidentsDoseThatWasFoundWhileBothCellsWereBehindCountsForAWholeDay`, which passes without the attempt).
Incidents could be checked as well, and by reading so must the tasks that moved while they were parked. Each kind that is overlooked ends a dose early, and every `reconcile` would be sent every moved call.
That is too much for a restore that falls between a move and the cell's first call, and errs on the safe side.

**Reviewed.** A second model read it against a second page, a second replay, several corrections and calls made between the restore and the fence. One of the last
ended a dose's day early: see [N65](N65-unheard-dose-ends-its-day-early.md), which is fixed. No test was replaced.

Another fixed the step of under an hour, which had been left alone because it may have gone too far: three clocks can say how far.
A third made the two later fixes, and saw the first and the last of their three tests fail without them.
A fourth read `showsLag` against calls resolved by hand, moved orders and repeated ids, found nothing, and made the attempt above.

Another read those two against a second replay, a dose that left before the fence and a call that follows a harmless one. A step that had gone too far ended a replayed dose early: see [N156](N156-step-too-far-ages-a-replayed-dose.md).

**Reviewed again.** Another model saw the tests of the last two cases fail with each fix taken out, and the trap's test fail without `hasDatedNoEntry`. Those tests restore the engine from its saved state before every entry.
By reading, whether `table.keys` finds a key does not depend on which writes have reached the disk, and no other key begins as a history's part does, so the replicas agree. A second run of `unfence` ended doses early
([N191](N191-second-replay-hides-the-lag.md)), and so did a fast leader's stamps ([N192](N192-fast-stamp-hides-a-missing-line.md)). Both came from the first fix, and are fixed.

That model read the second attempt at the moved dose, did not run it, and sees no small fix left. Only the source knew how far behind it was when it dated each entry, and a move does not carry that. To carry it changes what a move sends
and what a cell keeps. To work it out from the logs takes a line for every kind of entry, and one that is overlooked lets an overdose through. What is open errs on the safe side.

**Reviewed for missing lines.** Another model played a resend that came while the cell was behind, with its formulary's line, its cabinet's, both or all missing from the logs, here and at fb4d109. The snapshot had no order,
a failed one or a dose, and the resend had failed, was waiting or had got as far as the cabinet. In some 1,900 such histories, no dose ended early after one run of `unfence` and a `reconcile`, or after two runs with the same logs.
But if the first run died and the second had whole logs, `hasDatedNoEntry` ended a dose ten hours early, which fb4d109 did not. The cut now waits for the fence to be lifted: see [N194](N194-first-run-lacks-a-resend.md).

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It read the old reproduction, which passes only with `--passed`, and restored a real cell from its disks. The replayed dose ended within a second of its window. It restored no machine with its memory.
