# N56. A task aged by the delay of links that mended

**Showed** in the simulator, on review of O4. The whole cell lost power while every link took 0.9 s each way, and the links were later mended. The cell then
took a task to be 0.9 s older than it was. A deadline allows for 0.5 s, so an order in flight could fail that much early, less the allowance.

**Cause.** A leader that has never had a quick round trip knows only the least that a peer's uptime can be, which is one delay behind. When the delay went, the cell took the better reading for time that had passed.

**Fix.** A tick says how much further ahead each uptime may be. A reading that rises as that doubt falls counts only as far as the other machines have counted (`passOverRevisions` in `engine/uptime.go`).
One leader's doubt of a machine never grows, so links that are slow time and again lose nothing more. To add half a round trip to each reading would have been wrong where a link is slow only one way.

**Test.** `TestNoTaskAgesWhenLinksMendThatWereSlowSinceAPowerCut`, which was the known bug's test, and now also changes the leader as the links mend.

**Cost.** Ticks and the state have a new field. The cell stays behind by the delay, or by a round trip if the leader changed just then, until the slew has made that up at a millisecond a second.
In that second case an order in flight outlasts its deadline by the delay. Like any slew of under 10 s, this one ages the doses that are admitted meanwhile.

**Reviewed.** A second model played slow links that mend by half, at the leader only, at its peers only, or turn one-way, with no task aged. Jitter did age one ([N115](N115-reading-rises-and-its-doubt-stays.md)),
and each change of leader lost time ([N116](N116-leaders-on-slow-links-lose-time.md)). Both are fixed.
