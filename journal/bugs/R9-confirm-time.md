# R9. `confirm-time` set a healthy cell back, and failed its orders

**Showed.** `confirm_time_test.go`: a time typed 40 s before left a cell with five right clocks 40 s behind.

**Cause.** If the clocks led the cell by even a millisecond, the typed time was nearer to the cell's own time than to theirs, and was then taken literally.

**Fix.** Within five minutes of the cell's time or of three clocks that agree, the typed time only chooses the nearer of the two. It is taken literally only when it is near neither.

**Test.** `TestATypedTimeOnlyChoosesBetweenTheCellsOwnAndItsClocks`. The reproduction holds.

**Cost.** `confirm-time` can no longer move a cell by under five minutes to a time that its clocks don't have. Set the clocks first.

**Reviewed.** A second model confirmed the true time to halted cells in the search under H1. The choice of time held, but the step could age doses: see [N53](N53-lag-taken-for-an-outage.md).
