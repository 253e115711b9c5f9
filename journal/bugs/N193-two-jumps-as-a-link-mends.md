# N193. Two counters that jump as a slow link mends age every dose by its delay

**Closed by [the second model of time](../time-by-agreement.md).** No reading's rise is counted as time. `TestTwoCountersThatJumpAsALinkMendsAgeNothing` is the reproduction, unchanged. The rest of this file is about the first model.

**Showed.** In a search of the engine for [N140](N140-correction-with-right-clocks.md), and then with a replica's real readings. Three replicas are heard, and the third's link has taken 1.8 s each way since it was first heard.
It mends in the tick in which the other two machines' counters jump by 3 s. Every dose's day then ends 1.8 s early. The jumps alone age nothing, nor does the mending.

**Cause.** A reading that rises as its doubt falls counts only as far as the other machines have counted ([N56](N56-mended-links-age-a-task.md)). Here both of those are wrong, so the whole rise is taken for time that passed.
This is not [N63](N63-fast-leader-speaks-for-a-peer.md), in which the leader's clock puts a right peer's reading too high. Here no reading of the right machine is ever too high.

**Was still open:** all of it. `two_jumps_as_a_link_mends_test.go` shows it.

**An attempt** let such a rise count only if three other machines bear it out, which is one line in `passOverRevisions`. The known test passed. But with two replicas down and every clock right, a link that mended during a stop then
lost the cell 1.8 s, and doses counted for that much longer (`TestALinkThatMendsDuringAStopCostsNoTimeThoughTwoReplicasAreDown`, which passes without the attempt). That is N140 in more cases, and takes no wrong clock.
And the search still ended a dose early in 47 of its 2,000 histories, where it had in 65.

No rule is right in both. Say that the third's round trip was all on the way out, so that its reading was exact, and that the cell then stood still for 1.8 s with every clock right. The ticks are those of two machines
that jump by 1.8 s as a link mends that was slow both ways. The error is the delay that mends, and takes two wrong counters among the only three, in the very tick in which it does.

**Reviewed.** A second model saw the known test fail, and tried what the argument above leaves out, the wall clocks: a machine bears a rise out only as far as both of its clocks have moved. The known test passed,
but failed as before, by 1.8 s, once the two wall clocks jumped with their counters, as they do where one counter drives both. The two histories are then alike in every reading, so a rule can only choose which of them to get wrong.
The attempt would also let one wall clock that is set back hold the cell's time back, so it was left out. That model sees no fix left to try.

**The second model was reviewed** by a model that did not write it: see [the review](../time-by-agreement.md#the-review). It ran this bug's test, and 2,000 histories with two faulty machines on links that slow and mend. No dose ended over a second early, and the cell never halted.
