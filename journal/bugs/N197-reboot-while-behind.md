# N197. A resumed cell that is rebooted while it is behind ends a dose's day early

**Closed by [the second model of time](../time-by-agreement.md).** The step of `confirm-time` ages nothing unless the operator says `--passed`. A lag of under an hour across a reboot is still believed, which the guarantees state. `TestADoseCountsForAWholeDayThoughItsResumedCellIsRebootedWhileBehind` is the reproduction, unchanged. The rest of this file is about the first model.

**Showed.** In a review of [N194](N194-first-run-lacks-a-resend.md). The machines were resumed with their memory, so the cell's time and its wall clocks were ten hours behind. It took an order that had been waiting at its sender, and the dose left.
All five machines were then rebooted, and came back a minute later with right clocks. After `confirm-time`, the dose counted for 14 hours, so another could pass the patient's limit. A lag of 20 minutes took 20 minutes off the day.

It was the same for the resend of a dose that had left at the end of the lost time, though the cell was then fenced and `unfence` had whole logs. That case needs no call of the resumed cell. These were played in the engine, and not with processes.

**Cause.** An outage is measured by what the wall clocks gained on the cell across it (`outageMS` in engine/gap.go). Here they also gained the lag, so it passes for time that the cell was off, and no correction is recorded.

**Was still open:** all of it. `reboot_while_behind_test.go` shows it. The attempts below failed.

**No rule on the cell's entries can be right.** Take two histories that begin at 08:00.

- The machines are resumed at 18:00, release a dose, are off for a minute, and come back with right clocks. The dose must count until 18:00 the next day.
- The machines release the dose at 08:00, are off for ten hours and a minute, and come back with right clocks. It must stop counting at 08:00 the next day.

In both, every clock says 08:00 at the release and 18:01 after the reboot, and a new boot's uptime says nothing of the old one. `TestOnlyTheActionLogsTellALagBeforeARebootFromALongerOutage` plays both, and finds the same disk and the same saved state,
which has a hash of every entry. So a rule either ends the first day early, or rejects due orders for ten hours in the second, which is any power cut. A fence does not tell them apart: the second is fenced too if it came back on a backup from just after the dose.

**The action logs do tell them apart,** so that proof does not cover a cell that is given them. The cabinet's line says 18:00 in one and 08:00 in the other, and the same test checks that the logs differ.
But after `unfence` or `reconcile` the dose still counted for 14 hours: a replay only shortens corrections, and here there is none.

**Three attempts** used the logs. The cell remembered each outage for a window. A replay took each log's latest line, less its order's admission and the corrections since, for a lag, and marked that much of the later outages.
As in N194, a mark could only grow, and became a correction as the fence was lifted. The attempts differ in how they allow for a system's clock:

1. Any lag is believed.
2. A lag is believed only if it is over the hour that `skewMS` allows.
3. The lead of the same log's earliest remembered line is taken off, so only a lag that has grown is believed.

Each was played in the engine with the real `unfence`. In the ordinary cases a dose left, another left six hours later, and the cell was truly off for ten hours and was then fenced. All the systems had the same clock.
The table says how long the last dose counted, which should be 24 hours.

| Case | No fix | 1 | 2 | 3 |
|---|---|---|---|---|
| This bug, 10 h behind, fenced | **14 h** | 24 h | 24 h | 24 h |
| The same, 20 min behind | **23 h 40** | 24 h | **23 h 40** | 24 h |
| 10 h behind, fenced, and the snapshot had no call | **14 h** | 24 h | 24 h | **14 h** |
| 10 h behind, and not fenced, as in `reboot_while_behind_test.go` | **14 h** | **14 h** | **14 h** | **14 h** |
| Ordinary, the systems right, or 5 min or 5 h slow | 24 h | 24 h | 24 h | 24 h |
| Ordinary, the systems 40 min fast | 24 h | **24 h 40** | 24 h | 24 h |
| Ordinary, the systems 5 h fast | 24 h | **29 h** | **29 h** | 24 h |
| Ordinary, the systems put forward by 1 h between the doses | 24 h | **25 h** | 24 h | **25 h** |
| The same, by 5 h | 24 h | **29 h** | **29 h** | **29 h** |

A first run that died before it lifted the fence changed none of the fenced cases of this bug. But each attempt rejects due orders after an ordinary restore that is right today, and none mends the case that showed the bug, where no log is read.
The third came nearest. It took some 80 lines, a new field of the replicated state and another of a replay's step. None was kept.

**No rule on the logs can be right either.** In the second history above, let the systems' clocks jump ten hours ahead just before the dose, and give both histories an earlier dose. When that was played, the saved states, the disks and every line of every log
were the same. A jump of all the systems at once is unlikely, unless they share a time server. So a rule could bet against it, by asking that every log show the same growth, but that was not written. It would mend no more than the third attempt did.

**To avoid it,** restore disks and not memory, and boot with right clocks. If machines were resumed with their memory, set their clocks while the replicas run, and run `confirm-time` before any reboot. The [runbook](../../docs/operating/outages.md#machines-restored-with-their-memory) has the steps, and
`TestADoseCountsForAWholeDayIfTheTimeIsConfirmedBeforeAResumedCellIsRebooted` plays them.

**Reviewed.** A second model ran the proof's test, read it against what an entry carries, and made the attempts. The proof holds: an entry's stamp, wall clocks and uptimes are all the replicas' own, and those were resumed together.
It is about the entries as they are. A shim that ran on through the lost time could show the lag by its monotonic clock, which it tells the replicas, but which is in no entry. That was not tried. It would put a new kind of clock
into the log and the timekeeping, with no majority to check it, and would say nothing if the shims were resumed too. No small fix is left.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It ran this bug's test, and searched histories with reboots. A reboot could leave one wrong counter as the only witness, which is [N291](N291-two-counters-pass-for-a-step.md).
