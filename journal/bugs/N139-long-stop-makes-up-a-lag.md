# N139. After a long stop, the slew made up at once a lag that late readings had left

**Showed.** In a random search of the real readings and the real engine, with right clocks, pauses and slow links. Doses aged by up to 0.6 s, and by up to 1.1 s with [N130](N130-founded-by-delayed-clocks.md)'s fix alone.
The simulator draws such faults, so it could fail CI by chance.

**Cause.** [N129](N129-slew-pays-a-debt.md) kept a long tick's slew from paying a debt. But a cell that took its time from late readings lags and owes nothing. And stops of under 200 s were let through, though they add up.

**Fix.** In a tick of over 10 s, the slew toward clocks that lead makes up only what they have gained in that tick, which is drift (`smallLagMS` in engine/clock.go). A lead of over 10 s is slewed as before, since that ages nothing.

**Test.** `TestALongStopDoesNotMakeUpTheLagThatLateReadingsLeft`. With right clocks, no dose aged by over 0.3 s in 6,000 histories, of which half had links of up to 0.9 s.

**Cost.** None. The running cell makes up the lag at a millisecond a second.

**Reviewed.** A second model read `smallLagMS` against two wrong clocks, two silent ones and a lag that the founding left, and found nothing that it makes worse. It can only lessen a slew forward.
