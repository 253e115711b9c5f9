# N153. A leader's short jump was kept if its peers answered two at a time

**Showed.** In the simulator, at seeds 18 and 78 of [N54](N54-short-jumps-add-up.md)'s scenario at 275780e. With an election timeout of 3 s, four jumps of 2 s left the cell 1.6 s and 2.9 s ahead.
One wrong machine is enough, and all that the cell holds then ages by that much. It takes a jump of over 500 ms that is shorter than the timeout.

**Cause.** The jump is in all five readings of a tick, and each peer's falls back when that peer next answers. The cell waited it out only if most fell in one tick. If two fell first, their arrears were
cut to 500 ms as if they were slow machines. When the other two fell, the middle claim was one of those 500 ms.

**Fix.** A reading that has fallen keeps its arrears, since no counter runs back (`takenBackMS` in `engine/uptime.go`). They are forgotten at a tenth of the pace of time, so that falls in different hours do not make a majority.

**Test.** `TestWhatAFastLeaderAddsIsTakenBackThoughItsPeersAnswerTwoAtATime` is 1.5 s ahead without the fix. `TestJumpsOfTheLeadersCounterThatAreShorterThanItsTimeoutDoNotAddUp` is unchanged, and passes on 120 seeds.

**Cost.** The engine takes a tick differently, which is part of version 10. The change can only hold the cell back: by under 10 s, if three machines' readings fall by that much within 100 s and no tick had counted it.

**Reviewed.** A second model ran a random search of the ticks in which the peers answer. The fix holds while all five are heard, but not if a peer misses a tick: see [N165](N165-jump-kept-if-peers-miss-a-tick.md).
