# N53. Clocks that had been silent took the cell's lag for an outage, and doses ended early

**Showed.** In a random search of the engine with one or two wrong machines. Two replicas are down, and a slow third holds the cell back by 40 minutes. A dose
is admitted, the power fails, and all five come back with right clocks. The dose's day then ended 40 minutes early. With a lag of hours the cell halted, and
`confirm-time` did the same.

**Cause.** A gap is measured by what each clock has gained on the cell since it was last heard. For a silent one that includes any lag that arose meanwhile.
So two right clocks gave too long an answer, and one wrong clock made the third. And `confirm-time` aged doses by the likely length of a gap, not the proven one.

**Fix.** When a gap opens, the cell notes the most that it can have lagged, by the clocks that it last heard. A clock that was silent proves only what goes
beyond that (`engine/gap.go`). The rest of the step is a correction, also under `confirm-time`.

**Test.** `TestClocksThatWereAwayWhileTheCellFellBehindDoNotTakeThatForAnOutage`. The search failed 167 of 12,000 runs before, and none of 15,000 longer ones after.

**Cost.** The state has a new field. Doses may count for longer, by up to the outage, if it began with two replicas down and a fast clock among the
rest, or if an operator ends one that fewer than three clocks bear out.

**Reviewed.** A second model read it against a second gap, a clock that returns just before one, and `confirm-time`, and found no new way to age a dose. Nothing was run.
