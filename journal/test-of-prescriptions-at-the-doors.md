# A test of prescriptions at the doors, and of events

An independent model, which wrote none of the code, acted as a hospital's integrator against two cells of real processes. It recorded each request and answer, and held them against the cabinet's log.

## Under faults

Six wards each prescribed by HL7, took three doses at once, held or stopped by either door, and took one more. Each dose was sent twice, to any replica. One reader followed the events through all ten replicas.
Meanwhile two leaders were killed, and the hospital moved three times, with six movers killed on the way. Then both cells were lost, and restored from an older backup, and the hospital moved again.

| Promise | Before the fixes: 204 prescriptions, 816 doses, 266 released | After: 149, 596, 175 |
| --- | --- | --- |
| No dose leaves twice. An AA is a release, an AE is none, and a resend gets the same. | Held | Held |
| None leaves after an acknowledged hold or stop, or beyond `max_doses`. | Held | Held |
| Each prescription ends with its last status and the log's count. | Held | Held |
| Each dose has one event, with no repeat and no 410 through the moves. | Held | Held |
| After the restore the old cursor gets 410, and each release has its event under the same id. | Held | Held |
| No prescription is then active, a lost stop's neither. Old resends leave it held, and a new resumption does not. | Held | Held |

Each run had one prescription that the backup lacked and that had released nothing. It reads as 404. The move after the restore repeated 479 and 365 events, under their old ids, as the manual allows.

## Odd messages

About 30 cases, each followed by a dose, gave four bugs:
[N2660](bugs/N2660-stop-with-a-parent-is-lost.md), [N2661](bugs/N2661-hold-loses-by-a-rough-time.md), [N2662](bugs/N2662-resumption-for-tomorrow.md) and [N2663](bugs/N2663-limits-of-a-timing-passed-over.md).
Each was a door that gave AA while it passed over, or guessed at, something that would have kept a dose in. Tapers, months, several events and replacements were refused by name. `check` read eight messages as expected, and stored nothing.

Seen, and left:

- A DC that is dated over 5 minutes ahead is refused, as a status must be, though one with no date is taken. Doses go on, and its sender is told.
- `check` says only "cancel the order" of a stop that names a parent. That has since been mended.
- Some refusals of a prescription's timing still say that "an order is one dose".
- From the code alone: where a hospital has no `profile`, a DC does not stop a prescription that the JSON door made. It gets AA with `no_order`. That was [N2720](bugs/N2720-stop-at-a-hospital-with-no-profile.md).

Not tried: `forward`, the console, enhanced mode, units of strength, a cabinet call in doubt, and heavy load. `too_soon` was exercised, but not judged.

## Review of changed tests

One was less strict than before, and one too wide. [N2496](bugs/N2496-prescription-expires-in-a-run.md) and [N2497](bugs/N2497-one-counter-is-taken-for-a-witness.md) say how they were then replaced.

| Change | Verdict |
| --- | --- |
| The simulator excuses an "expired" 410 after a restore and a move. | As strict as the contract. The "restored" 410 was excused in all those runs already, and a reader gets the same status for both. The follower begins again, and must still be told of every record and incident. |
| A lost history's cursor goes on in a cell that has both histories. | As strict. It must still get 410 from the restored cell, and then exactly the event that it lacks. |
| An event is expected twice after a restore and a move. | As strict. A restore may repeat one. The test has the exact list, though not the ids, which the runs above compared. |
| Two tests left the engine's package. | Both are in `engine/events`, under their names. |
| The check of voids reads the cell's questions, and not what the shim sent on. | Stricter where a shim drops quizzes, or a call has served as one. It newly excuses a question that truly had no quiz and went apart or was never sent, whose void can't be proven. Spares now strike in more runs. |
| The console's tests count no `ignored` line as a release. | As strict. Such a line is a voided call that was not performed, and the count is still exact. |
| N2497 excuses refused dates after reboots with under three counters. | As strict as the contract: it needs three wrong wall clocks, and no check of a dose's age uses it. It is wider than the guarantees, which speak of a stop and of clocks that are wrong then. One reboot in a cell of three now excuses a later step too. |
| N2496 caps a cell's stops in runs with prescriptions. | **Less strict.** The audit was wrong, but the workload was changed, so its two seeds pass by playing a shorter stop. No run now shows that a 300-day prescription, its stop and its count outlast a retention. Only `TestAPrescriptionOutlivesItsDosesAndIsThenForgotten` does, with no faults. The mend is for both audits to let a prescription go a retention after its last change and end, and then to lift the cap. |

Two gaps are older than those changes. After any cell's restore the simulator takes every "restored" 410, however new the cursor. And it takes the cell's word that a question has no quiz.
