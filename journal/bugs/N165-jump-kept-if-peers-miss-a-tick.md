# N165. A leader's short jump was kept if its peers missed a tick

**Showed.** In a random search of the engine, which reviewed [N153](N153-jump-taken-back-two-at-a-time.md). The leader's counter jumped by 2 s, and one peer or another was left out of the next few ticks.
The cell stayed 1.5 s ahead, so all that it held aged by that much. It takes a jump of over 500 ms that is shorter than the timeout.

**Cause.** A machine that returned kept only 500 ms of arrears, whether its reading had fallen during its silence or before it.

**Fix.** It keeps both kinds of fall (`takenBackMS` in engine/uptime.go). It still does not keep what it failed to count while it was silent, since it may have been frozen.

**Test.** `TestWhatAFastLeaderAddsIsTakenBackThoughTwoOfItsPeersMissATick` and `TestWhatAFastLeaderAddsIsTakenBackThoughTwoPeersMissATickAfterTheyHaveAnswered`.
In 1,200 histories with peers that miss ticks, half of them with a second wrong machine, 720 had ended over 0.5 s ahead. Now none does.

**Cost.** The state has a new field, which is part of format 10. The change can only hold the cell back, and by no more than readings have fallen.

**Reviewed.** A second model played another random search, with a restored engine beside the live one at each entry, and the two never differed. Each jump was of up to 2.5 s, and two peers at most missed each tick.
After twelve jumps the cell was at most 0.2 s ahead, where without the fix it was up to 9.3 s ahead. So they no longer add up.

A part of a jump can still be kept: 10 of 2,000 single jumps left over 0.5 s, and the worst 0.7 s. Three in a row left 1 s once in 400. In the worst single one, two peers' readings went uncontradicted for over a second,
and the arrears of the other two wore away meanwhile. That takes a wrong leader and late heartbeats together, which is [N63](N63-fast-leader-speaks-for-a-peer.md).
With no tick missed, twelve jumps left the cell up to 1.2 s behind, with the fix or without it.
