# B144. One lost formulary reply stranded a movement, and its bin's register with it

**Found** by an independent test of a0470668.

**Showed** with one 503 at a formulary that has no ability. Twelve later controlled doses of the bin left with no entry. Under `total` the cell stopped.

**Cause** A movement joined the register's lane at admission, and under `total` every lane and the line of endings. The engine ends a lost lookup by failing its task, and a movement can't fail.

**Fix** A fact's calls join no lane, and `total` does not wait for its end. The lookup stays in doubt for a person, and holds up nothing. A return of that removal counts and makes its entry, and waits for the price only once it has let go of the chart. See [the design](../movements-hold-nothing.md).

**Test** `TestAMovementWithACallInDoubtHoldsUpNothing`, and the simulator's `checkBadRepliesHoldUpOnlyTheirOwn`.
