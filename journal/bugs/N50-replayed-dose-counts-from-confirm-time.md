# N50. After a restore with memory, every replayed dose counted for 24 hours from `confirm-time`

**Showed.** In a review of [the replay](R1-replay.md). Ten hours were lost, and a dose from early in them still counted after a day.

**Cause.** The machines' monotonic clocks went on from the snapshot, so `confirm-time` took all the lost time for an error in the cell's time. Such a correction ages nothing.

**Fix.** The command shows the cell each log's last line of a call that it remembers, or of an order that it has not finished. That line's time, less its order's admission, is the most that the cell was behind then.
A later correction is shortened to that, and to whatever of the cell's time three clocks don't bear out. To go by the forgotten orders' times instead would have aged a dose that left after the restore, before the fence.

**Test.** `TestADoseCountsFromItsReleaseThoughTheTimeWasConfirmedOverTheLostTime`, and `TestADoseThatLeftWhileTheCellsTimeWasBehindStillCountsForAWholeDay` for that trap.
`TestLostTimeOfUnderAnHourAgesADoseAsFarAsThreeClocksBearItOut` is for a short step.

**Cost.** A step of a replay has one more field. Doses from before the backup now rest on the systems' clocks too, as replayed ones do: they would stop counting early if all of those had been
as far behind as the cell. Doses still count for too long if the cell remembers no call, or if one of those last calls came long after its admission, as a deferred bill does.

**Still open:** those two cases, in which doses count for longer than their day by up to the lost time. `no_remembered_call_test.go` shows the first. In each, the logs can't show that the step was
time that passed: a late call looks like one that left while the cell was behind, and a log with no such line may not reach back to it. To age doses by it could end one early. Another case is fixed: see [N88](N88-nothing-to-replay.md).

**Reviewed.** A second engineer read it against a second page, a second replay, several corrections and calls made between the restore and the fence. One of the last
ended a dose's day early: see [N65](N65-unheard-dose-ends-its-day-early.md), which is fixed. No test was replaced.

Another fixed the step of under an hour, which had been left alone because it may have gone too far: three clocks can say how far. To pass over the lines of deferred bills was weighed and not coded.
Where the cabinet's log has a gap, a bill is the only sign of a dose that left while the cell was behind.
