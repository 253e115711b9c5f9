# N140. N129's fix made corrections in a cell whose clocks were all right

**Showed.** In the search that found [N139](N139-long-stop-makes-up-a-lag.md), with links of up to 0.9 s: corrections of 245 to 454 ms in 3 of 1,000 histories. Doses then counted for that much over 24 hours from `admitted_at`,
and the simulator fails such a run.

**Cause.** A late reading among the only three leaves a debt, as a slow machine does. After a long stop, [N129](N129-slew-pays-a-debt.md)'s fix paid any debt of 200 ms as a correction. Only retention bounded their number.

**Fix.** That part is undone. A correction again takes a second of debt, and a second more for each that is kept.

**Test.** `TestALateReadingAfterAStopLeadsToNoCorrectionAfterTheNext`.

**Cost.** A debt of under a second is left to the slew after a long stop too. A reading among the only three that is over a second late still leads to a correction, as it did before N129,
in 2 of 3,000 such histories. The cell then did lag by that much, and the correction keeps a true day for the doses that it dated meanwhile.

**Still open:** that last case. Doses from before the stop then count for longer, by as much as the reading was late, though no clock is wrong. `very_late_reading_test.go` shows it.
No fix was tried in code. Once the late reading has set the time, either the older doses last longer or the newer ones end early. So the leader would have to wait for a prompter reading, for a time that a slow link does not bound.

**Reviewed.** A second engineer found by reading that a debt which is left to the slew can't fail `checkTime`, which allows a thousandth of the time for which the cell has run.
