# N54. Jumps of the leader's clock that were shorter than its timeout added up

**Showed.** With an election timeout of 3 s, four jumps of 2 s left the cell over 5 s ahead for good, with one wrong machine and all five up. Timeouts also
grow by themselves, to 10 s, while most replicas keep stalling.

**Cause.** Between heartbeats the leader carries its peers' uptimes on by its own clock, so a jump that is not taken for a pause is in all five readings.
The next tick took back only 500 ms of it.

**Fix.** If most of the machines in two successive ticks are behind the cell, it waits that out in full (`overcountedMS` in `engine/uptime.go`). Until
then it is ahead by the jump, which is less than the timeout.

**Test.** `TestJumpsOfTheLeadersCounterThatAreShorterThanItsTimeoutDoNotAddUp` and `TestWhatAFastLeaderAddsToItsPeersUptimesDoesNotAddUp`.
`TestTwoThatReturnAfterAFalseDebtDoNotHoldTheCellUp` guards the fix's own trap.

**Cost.** None.

Peers that answer two at a time got past this fix: see [N153](N153-jump-taken-back-two-at-a-time.md).

**Reviewed.** A second model read it with three, four and five machines heard, with two that run backwards, and with a new leader after the jump. The change
can only hold the cell back. Nothing was run.
