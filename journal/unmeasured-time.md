# Unmeasured time ages no dose

## The problem

After a reboot of the whole cell, [the second model](time-by-agreement.md) believed the wall clocks for up to an hour. Fast clocks then ended doses early by what they had gained, which the README listed as its worst limit.
Where one or two counters denied a gap it halted instead ([N440](bugs/N440-one-counter-halts-a-rebooted-cell.md)). And clocks that it had believed left right dates refused once they were mended ([N710](bugs/N710-probes-before-a-forgotten-date.md)).
N440 proves that no rule is exact in both directions, so the promise changed: a dose may count for longer by the gap, and never for less.

## The rule

A tick by the wall clocks that hears no counter from before, or whose lead most such counters deny, makes a correction that is marked *unmeasured*. Corrections already hold back the window, the expiry of
histories and of records, and go with a move, so nothing else had to learn of it. `confirm-time --passed` drops the marked ones. The state `DISPUTED_STEP` is gone.

| Option | Verdict |
| --- | --- |
| Treat the gap as a doubted step, as first planned | After every power cut, five right clocks would be named as wrong for a day, orders that are due by one time would get 503, and waiting orders would outlive their deadlines. |
| Count each machine's uptime since its boot as measured | It saves a minute or so. But the cell's last tick may be later than a boot that it learns of only now, as after a restore, and the error would be on the early side. |
| Serve after a gap of over an hour too | No dose would end early. But wrong clocks would get right dates a final 422, and release orders that are not due, with no bound. The halt stays. |
| Let `--passed` drop a gap whole | The cell takes the wall clocks' time if the operator's is within five minutes. A right operator could then end doses five minutes early. So the part after the stated time stays, if it is over 10 s. |
| Let a step back that undoes a gap raise no doubt | A wrong step back, days after a real outage, would get right dates refused. It stays in doubt, and only the date of forgotten cancellations is lowered, which ends N710. |

A marked correction outlives what it shelters, since N710 begins only once that has expired. There are at most 64 corrections.

## What it costs

After an outage of n minutes in which every machine rebooted, earlier doses count for n minutes more, unless an operator speaks. A pharmacist can override the rejection.
A hospital that moves first keeps the longer day, since a shelter that was brought has no mark. An order's path gains nothing.

| 1,000 histories a row | Worst early | Worst late, beyond the gaps |
| --- | --- | --- |
| Right clocks, with reboots of all five | 0 | 0 |
| Two faulty machines | 0.4 s | 6 s |
| Two wrong and two others down | 0.2 s | 18 s |
| A time server steps by up to 2 min, now across reboots of all five too | 3.4 s | 6 s |

**A wrong guess.** The search's first measure of a gap asked only whether most counters had lost time since the last tick, and failed on 37 of 2,000 histories with four faulty machines. A counter that lost time long ago still outvotes
a right one, and a step makes the cell forget the silent machines. The measure now counts any counter that has ever jumped as wrong, and excuses only what the cell itself has marked.

## Tests and checks that were replaced

| Test or check | Old bound | New bound |
| --- | --- | --- |
| The search | 45 s late. Wall clocks that step were never all rebooted. | 45 s, plus the gaps that the cell has marked and the machines bear out. 10 s more for a gap that wrong counters deny. Every row has whole reboots. The early bounds are the same. |
| `WhatTheCellMakesOfItsClocks`, rows of an outage | Aged by the wall clocks: exact, or 30 min early. | Late by exactly the outage. |
| Its rows of a disputed step | A halt, and exact once a fourth machine returns. | It serves, late by exactly what the counters lost, and never early. |
| `AnOperatorSettlesADisputedStep` | Exact with `--passed`, and late by the gap without. | The same, for four kinds of gap, in `AnUnmeasuredGapAgesNothingUntil…`. |
| `AnOutageThatTheClocksBearOutCountsTowardADosesDay` | The outage ages the dose. | It counts to the millisecond for a measured day, or until `--passed`. |
| `AConvertedCellTakesNoDateForOlderThanItIs`, after a reboot | Exact. | Late by exactly the stop. |
| `ADoseCountsForAWholeDayIfTheTimeIsConfirmedBefore…` | Exact, if the operator came before the reboot. | Late by exactly the reboot's minute, whenever the operator comes. |
| The simulator's `checkAges` | After a whole reboot under wrong clocks, early by all that they were off. | That excuse is gone. It stays for wrong counters under wrong clocks. |
| Its `checkShelters` | No correction without an operator or three clocks that swung. | The same for steps. Gaps may add up to the time between ticks that no right counter ran through, and must be gone after `--passed`. |
| Its audit and serial check | Each correction is placed to within 10 s. | The same, and a gap under right clocks is placed exactly. |
| N710's reproduction | A false `--passed` stood for the reboot. | It reboots, and demands the same. |

Seed 242123682999907 failed the new check of gaps, which had skipped a new cell's first ticks. It now plays those too.
Seed 82608739288721 failed the audit, which placed a restored cell's gap over orders that the lost history had decided with none. In such a run a dose may now be late by up to the gaps.

`audit` on real processes can't see a gap, so it is told with `--unmeasured`. The independent checker's reboots keep the machine's counters, so its 45 s stand.
