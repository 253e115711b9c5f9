# N40. The simulator took the slew over a long outage for a time that runs ahead

**Showed** in about one seed of a few thousand, for a small application. Three clocks were fast, the cell was off for 35 hours with no reboot, and
it then stood 97 seconds ahead.

**Cause** The check was wrong. The clocks may slew the cell's time by a thousandth of all that passes, and the cell had recorded that slew as one that lets
nothing expire. The check allowed a thousandth of only the time that was simulated, and not of that which was skipped.

**Fix** It allows for the skipped time too, but only if three clocks have been fast. The simulated operator then confirms the time, as it does for any cell that three
wrong clocks have misled, but only if the error is no more than that slew.

**Test** `TestTheSlewOverALongOutageIsNotTakenForATimeThatRunsAhead`, which fails without the allowance. The seed that failed was run again, and passes.

**Cost** None.

**Tests replaced** That check, in `checkTime`, and `mayBeWrong`.

**Reviewed.** A second model read the changed check. It allows no more than the slew, and nothing in a run with at most two wrong clocks.

A third model checked it against another seed. The old check was wrong, and the new one allows only the slew, and only with three fast clocks. The check of a task's
age needs the same allowance, since a slew does bring deadlines nearer. The operator's part failed if a tick from before the outage was applied after it: see
[N64](N64-stale-tick-hid-a-slew.md), which also adds a scenario.
