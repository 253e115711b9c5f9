# N811. A confirmation put a cell's time ahead of every clock

**Found** by the simulator, at seed 4738729254540 of `TestCellsChangeTheirVersionAmidFaults`, on [the speed work](../speed-work.md). An independent model found the cause by a search of `celltime` alone.

**Showed.** `the time of cell a is 689.14767ms ahead, which no three of its clocks have been`. The search put the time 0.5 to 3.7 s ahead in 14 of 150,000 histories, each after `confirm-time`.

**Cause.** `SteppedMs` adds up the steps of the wall clocks, and a move of under 4 s is no step. If all clocks go 60 s back and then 2 s forward, a confirmation added all 60 s.

**Fix.** The step that undoes the recent ones also takes back what three wall clocks have gained on their steady clocks since. It does nothing for a loss, which can only leave the time behind.
The seed plays another course on 3db4aa1d and passes there, so that this was its cause was only a guess. We ran it on the tree where it had failed: it fails with that very message, and passes with the first form of this fix and no other change.

**Not covered.** With fewer than three uptimes known, the sum is all there is. The error is then under 4 s, which is within the promised 5.

**Cost.** It changes what the engine decides, so it waits for library 1.

**Test.** `TestAConfirmationTakesBackNoMoreThanTheClocksHaveStepped`.
