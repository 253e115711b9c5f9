# N197. A resumed cell that is rebooted while it is behind ends a dose's day early

**Showed.** In a review of [N194](N194-first-run-lacks-a-resend.md). The machines were resumed with their memory, so the cell's time and its wall clocks were ten hours behind. It took an order that had been waiting at its sender, and the dose left.
All five machines were then rebooted, and came back a minute later with right clocks. After `confirm-time`, the dose counted for 14 hours, so another could pass the patient's limit. A lag of 20 minutes took 20 minutes off the day.

It was the same for the resend of a dose that had left at the end of the lost time, though the cell was then fenced and `unfence` had whole logs. That case needs no call of the resumed cell. These were played in the engine, and not with processes.

**Cause.** An outage is measured by what the wall clocks gained on the cell across it (`outageMS` in engine/gap.go). Here they also gained the lag, so it passes for time that the cell was off, and no correction is recorded.

**Still open:** all of it. `reboot_while_behind_test.go` shows it. No fix was tried in code.

**No rule on the cell's entries can be right.** Take two histories that begin at 08:00.

- The machines are resumed at 18:00, release a dose, are off for a minute, and come back with right clocks. The dose must count until 18:00 the next day.
- The machines release the dose at 08:00, are off for ten hours and a minute, and come back with right clocks. It must stop counting at 08:00 the next day.

In both, every clock says 08:00 at the release and 18:01 after the reboot, and a new boot's uptime says nothing of the old one. `TestOnlyTheActionLogsTellALagBeforeARebootFromALongerOutage` plays both, and finds the same disk and the same saved state,
which has a hash of every entry. So a rule either ends the first day early, or rejects due orders for ten hours in the second, which is any power cut. A fence does not tell them apart: the second is fenced too if it came back on a backup from just after the dose.

**The action logs do tell them apart,** so that proof does not cover a cell that is given them. The cabinet's line says 18:00 in one and 08:00 in the other, and the same test checks that the logs differ.
But after `unfence` or `reconcile` the dose still counted for 14 hours: a replay only shortens corrections, and here there is none.

**Left to try.** Remember each outage for a window. When a replay finds that a task's line is later than its date by more than the corrections since, turn that much of the outage into a correction. It must hold across several runs of `unfence`, as in N194,
and can't bring back what has been forgotten. A system whose clock is fast would then make doses count for longer. It would not help machines that were only frozen, since they have lost nothing, are not fenced, and are shown no log.

**To avoid it,** restore disks and not memory, and boot with right clocks. If machines were resumed with their memory, set their clocks while the replicas run, and run `confirm-time` before any reboot. The [runbook](../../docs/runbook.md#machines-restored-with-their-memory) has the steps, and
`TestADoseCountsForAWholeDayIfTheTimeIsConfirmedBeforeAResumedCellIsRebooted` plays them.
