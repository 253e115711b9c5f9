# N560. After a peak, the Go client sent its backlog at 90 orders a second

**Showed** in `plain-peak`, seed 361772, at eb21a6da on starved cores. The faults left 91,000 orders in the client. For 85 of the next 91 s it sent only 90 a second,
though the cell answered each of those with 200. About 59,000 were given up after two minutes. No rule of safety was broken.

**Cause.** Since 9c0828bf the budget of extra attempts grows with the attempts under way, and shrinks again within seconds. Its debt did not shrink with it.
So what was spent at a peak had to be earned back before any resend but the trickle's, at about 190 extras a second. Starved cores only made the peak.

**Fix.** The debt is never more than the budget now allows. So each resend that gets through earns two more at once, as before that commit.

**Test.** `TestWhatWasSpentAtAPeakDoesNotHoldBackTheBacklogAfterIt`.
