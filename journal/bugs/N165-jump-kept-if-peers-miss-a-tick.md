# N165. A leader's short jump was kept if its peers missed a tick

**Showed.** In a random search of the engine, which reviewed [N153](N153-jump-taken-back-two-at-a-time.md). The leader's counter jumped by 2 s, and one peer or another was left out of the next few ticks.
The cell stayed 1.5 s ahead, so all that it held aged by that much. It takes a jump of over 500 ms that is shorter than the timeout.

**Cause.** A machine that returned kept only 500 ms of arrears, whether its reading had fallen during its silence or before it.

**Fix.** It keeps both kinds of fall (`takenBackMS` in engine/uptime.go). It still does not keep what it failed to count while it was silent, since it may have been frozen.

**Test.** `TestWhatAFastLeaderAddsIsTakenBackThoughTwoOfItsPeersMissATick` and `TestWhatAFastLeaderAddsIsTakenBackThoughTwoPeersMissATickAfterTheyHaveAnswered`.
In 1,200 histories with peers that miss ticks, half of them with a second wrong machine, 720 had ended over 0.5 s ahead. Now none does.

**Cost.** The state has a new field, which is part of format 10. The change can only hold the cell back, and by no more than readings have fallen.
