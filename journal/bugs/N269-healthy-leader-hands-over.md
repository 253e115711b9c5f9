# N269. A slow leader handed over to the wrong replica, so the lead moved twice

**Showed.** In the simulator, with the seed 259626182660192 at 7d04f15d. In a cell with zones, a3 took the lead from a slow a2. Nine seconds later, with no new fault, it handed the lead to a5, which took 6 ms.
The simulator demands that the lead stays put. No order was affected. None of 60,000 seeds shortly before had shown it.

**Found by** a fresh seed in `.ci/run`, which failed for it.

**The wrong guess.** It looked like [N4](N4-chance-in-syncs-moves-the-lead.md), where chance in the costs made a peer seem better. But a5 was better: it sits beside the shims, and cost 3.3 ms to a3's 5.0.
The second move was right. It was late only because that is near the margin at which a leader yields.

**Cause.** The first move was wrong. a2 knew that a5 cost 3.0 ms and a3 4.5 ms. But it took only a peer that held all that was committed at that instant, and a5 did not.
So the successor was chosen by whose acknowledgment had come first. It was also chosen only among the peers whose own timers had run out, and those start a heartbeat apart.

**Fix.** Whether to go and to whom are now two questions. Once any peer has been quicker for long enough, every peer that is now so much quicker is a candidate, and the cheapest is taken.
It must hold what was committed a heartbeat ago. If it does not, the leader waits, and passes over it once it has trailed for 250 ms. A leader that must go still takes the longest log.

**Numbers.** The seed that failed was the tail of something common. Of the first 1,000 seeds with only a slow leader, one cell, zones and syncs of at most 2 ms, the lead moved twice in 29.
Those passed, because the second move came within the 5 s that the simulator allows. With the fix it moves twice in none.

**Not taken.** A wider margin, or one that grows with a leader's tenure, would have hidden the second move and left the lead in the worse place.

**Test.** `TestASlowLeaderHandsOverStraightToTheBestPlacedReplica` builds the state, so it does not depend on what a seed draws. Without the fix, 10 of its 24 runs fail. With it, 90 of 90 pass.
The seed is kept in `internal/lab/sim/testdata/failed-seeds.txt`. The simulator's demand is unchanged.

**Cost.** Proposals pause while the successor fetches up to a heartbeat's worth of entries more, which is 25 ms of the log by default. A slow leader may stay up to 250 ms longer if its best peer has just begun to trail.

**A second model's review.** By reading, the wait for a peer that trails ends within 250 ms either way. In the simulator, three kinds of slow leader met five troubles: the best peer's disk hung or wavered, it was cut off or lost packets, or all disks were slow.
In all 90 runs the lead moved, with the old code and the new. The longest delay that the fix added was about 170 ms, when the best peer was cut off just as it was due. With the old code, the kept seed and 10 runs of the new test fail.
