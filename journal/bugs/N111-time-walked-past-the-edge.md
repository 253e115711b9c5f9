# N111. A step to the very edge of the hour let the cell's time be walked on

**Showed** in the review of [N80](N80-time-walked-away.md). The time was set exactly an hour ahead of the clocks. They were then read a millisecond late, so the cell halted. The next
`confirm-time` overruled them, and 98 steps of 50 minutes took the cell 82 hours ahead.

**Cause.** N80's limit holds only while the clocks are within an hour, and it let a step end just where they cease to be.

**Fix.** A step must end 10 s short of that hour, which is what a late reading is allowed everywhere else.

**Test.** `TestAStepDoesNotEndWhereAWaveringReadingWouldBeFarFromIt`.

**Cost.** A typed time in those last 10 s is declined too.

**Reviewed.** A second model read it and its test, and found nothing.
