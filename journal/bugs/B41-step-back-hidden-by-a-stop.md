# B41. A stop hid a step back of the clocks

**Found** by an independent model, while it traced [N811](N811-time-ahead-at-one-seed.md). It has been shown only in the simulator.

**Showed.** A cell stops for 30 minutes with no reboot, and its clocks are set back by 20 meanwhile. Orders with right dates then got a final 422, as too new.

**Cause.** A step back was measured from the last tick. Here the clocks were still ten minutes past that, so no step was noted. The steady clocks did show it, but their lead was used only if it was forward.

**Fix.** If three steady clocks show a step back, that is the step in doubt. The cell then takes dates that are right by either time, as it does after any other step.
The first patch took the lead of most steady clocks, which may be one or two after reboots. Two faulty counters could then have widened the range of good dates without bound, so we ask for three.

**Cost.** It changes the replicated state, so it waits for library 1.

**Test.** `TestClocksThatStepBackDuringALongerStopRefuseNoRightDate`. Its control is `TestClocksThatStepBackAfterAStopRefuseNoRightDate`.
