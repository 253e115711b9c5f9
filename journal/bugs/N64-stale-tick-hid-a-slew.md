# N64. The simulated operator left a cell alone that three clocks had slewed astray

**Showed** at seed 243178174458133 of 59aa216. It failed as in [N40](N40-slew-over-a-long-outage.md), and with that fix it failed with "the cell has the wrong time".
Three clocks were 97 seconds fast while the cell was off for four hours, and it slewed 14.6 seconds toward them, as it may.

**Cause.** The check was wrong. The operator confirms the time only if the error is within the slew, and went by the worst error ever seen. A tick from before the
outage was applied after it, which counted as an error of four hours.

**Fix.** It goes by the present error. The audit of such a cell allows for no more than the slew that was seen.

**Test.** `TestACellThatThreeClocksSlewedAstrayWhileItWasOffTakesTheOperatorsWord`. The seed passes at 59aa216 with both fixes.

**Cost.** None.

**Tests replaced.** `slewedAstray` in `sim/clocks.go`. Its bound is the same, and it still needs three wrong clocks.

**Reviewed.** A second model read the changed check. It still allows only a slew, and only with three wrong clocks, and it hands the audit no more than that slew.
