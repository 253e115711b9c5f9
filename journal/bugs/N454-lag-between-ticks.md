# N454. A dose could end 1.06 s early, against a bound of 1 s

**Showed** at the simulator's seed 215033696097863. One replica was paused and one cut off, so the time went by the slowest of three clocks, which was 0.95 s behind.

**Cause.** A tick widened the window only for a lag of over a second. But the cell gives the same date until the next tick, which came 0.15 s later.

**Fix.** A lag of half a second widens it. That leaves the other half for the wait until the next tick, which is due after 0.1 s.
