# N156. A replayed dose ended its day early if the step over the lost time had gone too far

**Showed.** In a review of [N50](N50-replayed-dose-counts-from-confirm-time.md), which caused it. Machines were restored with their memory, and 20 minutes were lost. The operator confirmed a time that was
8 minutes ahead. A dose from the end of the lost time then stopped counting that much early, less a day's slew.

**Cause.** The replay cuts the correction down to what three clocks don't bear out, and it kept that part at the start of the lost time. A correction shelters only what is dated before its end,
and a replayed dose is dated by its line, within the lost time.

**Fix.** That part is kept at the end of the step (`cutCorrections` in engine/confirm.go). The part for the cell's lag stays at the start, since a replayed dose does not need it.

**Test.** `TestAForgottenDoseCountsForAWholeDayThoughTheStepOverTheLostTimeWentTooFar`, with and without an order in the snapshot.

**Cost.** A replay can leave two corrections for one. That is part of format 10.

**Reviewed.** A second model played 120 random restores, with steps that went 5 to 20 minutes too far and the dose anywhere in the lost time. Some were followed by a step back to the true time, by a second replay, or by both.
The dose always counted a second before its day was over, and had always stopped within twice the error and a minute after that.
