# A test of unmeasured time, dates and confirmed answers

An independent model's test, at 482c73e9, on a machine with a load of 340 on 32 cores.

| On real processes | Result |
| --- | --- |
| `outsider/run crashes mayhem restarts moves --seed 1` | All four held, with 75,248 orders. |
| `outvoted`, `override-crashes`, `majorities` and `cuts`, seed 1 | All four held, with 22,792 orders. |
| A window of 20 minutes, a full day's dose, and a new boot for all five with clocks 30 minutes fast | The next dose was rejected, and dated by the wall clocks. It was rejected after a move too, and after a restore with `ahead` at 20 s. `status` named the gap, and after `--passed` the dose left. |
| The leader, three and five were paused for 7 s, and then killed for 6 s. Twelve clients sent `wait=0` and overrides. | Of 833 records none changed its date. None was over 0.1 s outside the time from its first sending to its first showing. No dose left twice. |
| The leader and a follower rejected an order that three dispensed. Both were polled for it, for lists and for doses. | Neither showed the rejection, and both stopped. The other three served orders and reads. |

**Not played on real processes:** a diverged replica's FHIR, HL7, exports, cancellations and console, slow clocks across a reboot, and a frozen machine, whose counter stops. A follower that reaches only its leader was seen only in the simulator.

## The dates that a frozen leader leaves

This is by reading. An order that fails undated has no dose. If a thawed leader dies as its followers restart, the order keeps its date and may be released, so its dose ends early by the freeze.
A longer freeze than the deadline fails it, which bounds that. At least three machines are then faulty, so the contract's bound does not apply. We did not mend it.

## Replaced tests

| Test | Verdict |
| --- | --- |
| 15 hops became 16 | The same slack of one hop, over the one that the rule adds. |
| The tests of a takeover | As strict, at three lost notes. One or two must now serve. |
| `checkAges` | Stricter. |
| `checkShelters`, and the audit's corrections | The new bound, measured apart from the cell's own. But a restored cell's first gaps are taken on its word, and in such a run the audit bounds them without placing them. |

The rows of the clock's own tests and its search were not reviewed.

We changed one check ourselves, `sim/confirmed.go`, for [N2120](bugs/N2120-snapshot-makes-a-third.md). It counted a replica that took a snapshot only for later entries, and now counts it for those in the snapshot too.
