# N129. After a long stop, the slew paid a small debt at once, and doses aged by it

**Showed.** In the simulator, at seed 68024515929520 of abb7373: "cell a takes a task to be 553.691178ms older than it is". The 30,000 seeds of an earlier sweep had not shown it.

**Cause.** A slow machine had held the cell back by 0.8 s. A debt of under a second is left to the slew, which is too gentle to matter. But the slew may be a thousandth of the time that has passed,
and the cell was then off for twelve hours. So one tick paid it all, with no correction, and the doses that had been dated early ended their day that much too soon.

**Fix.** In a tick of over 10 s the slew leaves the debt alone (`keepTime` in internal/core/engine/clock.go). Once the cell runs again, the slew pays it at a millisecond a second, like any debt of under a second.
So the dose counts for exactly 24 hours by `admitted_at`, and by a true clock for up to that debt less. At first the long tick paid the debt as a correction: see [N140](N140-correction-with-right-clocks.md).

**Test.** `TestASmallDebtAgesNoDoseWhenItIsPaidAfterALongStop` fails without the fix, and the seed passed with it. The planted bug that patches the slew follows the new name of its variable.

**Cost.** None.

**Reviewed.** A second model ran 1,500 random histories of the engine with the first fix, and found no time ahead. In 36 cases a dose's day was at most 400 ms short, which is
the play that readings are allowed, where it had been 1,150. A third found that it missed a lag that is no debt: see [N139](N139-long-stop-makes-up-a-lag.md).
A fourth laid the present rule over abb7373, since the seed takes another course now. It fails there without the rule, and passes with it.
