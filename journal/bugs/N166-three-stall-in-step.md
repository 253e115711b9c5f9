# N166. The only three replicas stall in step, and their timeouts do not grow

**Showed** in the simulator, on review of [N155](N155-first-tick-with-three-clocks.md), with that fix and without. Two replicas were down. The other three each ran for 20 ms and stalled for 700 ms, all at the same instants.
They elected a leader again and again, and on 9 of 24 seeds no order ended in a minute. The cell's time kept up if four or five were up, and orders were served if the stalls differed by 7 ms.

**Cause.** The timeouts grow by the lapses of peers that say that they hear this replica ([N43](N43-deaf-replicas-hide-slow-links.md)). Each of the three sends one heartbeat as it wakes, mostly before it has heard the others, and so says that it is deaf.
It stalls again before its next one.

**Fix.** When no majority is in touch otherwise, `measureMajority` also counts deaf peers whose lapses recur. To count them always would let them hide a majority that stalls for longer, which is N43 again.

**Test.** `TestOrdersAreServedWhileTheOnlyThreeReplicasStallInStep` fails on two of its eight seeds without the fix, and passes on 24 with it.

**Cost.** A replica that no majority hears has longer timeouts while it or its peers keep stalling.

**Reviewed.** A second model read it, and played no case of their own. The new count is used only where there was no finding at all. Peers take the least of the findings, so it lengthens
no timeout of a replica that hears a majority, and `maxLapse` bounds the others. That missed [N169](N169-stalling-peer-with-no-heartbeat.md).
