# N290. One long entry cost an overloaded leader its lead

**Showed.** `TestAnOverloadedCellServesItsCapacityAndIsSoonNormal` served 2,657 orders a second at ten times its capacity, where it must serve 2,700. It began to fail when ticks got other fields.

**Wrong guesses.** We first blamed the leader's no longer waiting for a fourth clock after a pause. Putting that back changed nothing: 9 of 18 seeds still changed their leader.
The seeds share their first second, so they are not independent. At 803 ns a byte in place of 800, the new code lost its leader in 0 of 18, and the old code in 3 of 18.

**Cause.** A replica put all that it had to propose into one proposal, and an entry is applied in one piece. The replies to a first burst made one of 520 KB, which takes that test's
replicas 418 ms to apply. That is longer than the election timeout. `maxApplyBytes` is there to leave time for heartbeats, and could not split it.

**Fix.** A proposal ends after 512 commands, and an entry after `maxApplyBytes`.

| | Seeds of 18 that lost a leader | Least served |
| --- | --- | --- |
| Entries of 256 KiB alone | 5 | 2,560/s |
| And proposals of 512 commands | 1 | 3,019/s |

**Test.** That one, unchanged. What the shorter entries cost at the highest rates has not been measured.

**The seed that was left.** We played 18 seeds again, at 792 to 809 ns a byte so that they differ. One still changed its leader, and served 3,941 a second all the same.
But that test pauses a replica's whole process while it applies, and the engine has since [left the Raft loop](../engine-off-the-loop.md). With the same cost in the engine, as a real replica has it, none of the 18 changed its leader, and each served over 4,400.
