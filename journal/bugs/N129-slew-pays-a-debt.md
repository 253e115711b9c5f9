# N129. After a long stop, the slew paid a small debt at once, and doses aged by it

**Showed.** In the simulator, at seed 68024515929520 of abb7373: "cell a takes a task to be 553.691178ms older than it is". The 30,000 seeds of an earlier sweep had not shown it.

**Cause.** A slow machine had held the cell back by 0.8 s. A debt of under a second is left to the slew, which is too gentle to matter. But the slew may be a thousandth of the time that has passed,
and the cell was then off for twelve hours. So one tick paid it all, with no correction, and the doses that had been dated early ended their day that much too soon.

**Fix.** In a tick that is so long that its slew could exceed 200 ms, the slew leaves the debt alone, and `makeUp` pays it as a correction (`keepTime` in internal/core/engine/clock.go).

**Test.** `TestASmallDebtAgesNoDoseWhenItIsPaidAfterALongStop` fails without the fix, and the seed passes with it. The planted bug that patches the slew follows the new name of its variable.

**Cost.** At most one more correction for each stop of over 200 s.

**Reviewed.** A second engineer ran 1,500 random histories of the engine, and found no time ahead and no corrections that overlap. In 36 cases a dose's day was at most 400 ms short, which is
the play that readings are allowed, where it had been 1,150. Only retention bounds the number of these corrections. If the debt was false and three wall clocks lead by as much,
that lead now becomes a correction too, so doses count for that much longer.
