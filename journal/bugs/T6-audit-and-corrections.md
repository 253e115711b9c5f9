# T6. The simulator's audit misjudged a day that was lengthened for a wrong clock

**Showed.** Seed 165911806544312 of 4d6f7d2 failed with `unsafe_call` and a `daily_total` that was too high.

**Cause.** The checker was wrong. After an outage with fast clocks the cell rightly kept 16 ms as a correction, which ages no dose. The
simulator allowed for corrections only if a clock had been slow, and then by the length of the whole run.

**Fix.** The simulator collects each cell's corrections (`internal/lab/sim/corrections.go`), and fails one that has no excuse or is longer than the
step that the cell's time made. The audit lengthens the window by exactly the corrections in it, so a dose that they shelter *must* count. With
several cells, or after an operator has set the time, it allows for their sum. The serial check leaves unjudged only a task whose reading a correction decides.

**Test.** `TestADoseCountsForExactlyAsMuchLongerAsTheTimeWasCorrectedSince`. The seed passes, and it fails again with an engine that ignores corrections.

**Cost.** None.

**Tests replaced.** The allowance of a whole run after a slow clock is gone. What replaces it is stricter.

**Reviewed.** A second model read the changes to the audit, the serial check and the simulator. With one cell they are stricter than the allowance that they replace.
