# N256. Lookups that are answered in another order make a chain over twice as long

**Showed.** On real processes, with a cabinet that is not `ordered`. While the formulary was paused for 14.6 s, one hospital sent 62 orders to each of 24 to 48 bins, and each patient had 20 of them at bins drawn at random.
In four runs of six, from 1 to 59 orders failed at their deadline. With one dose a patient, or no pause, none did. The machine was overloaded, which cost a second or two.

**Found by** the model that tested the core.

**Cause.** [N208](N208-waits-chain-through-a-bin.md)'s limit counts the rounds of orders that have no position yet in the order of their admission. They take their positions as the formulary answers.
Where bins and patients cross, the longest chain of a shuffled order is about twice the sum of the two lanes' lengths, and not the greater of them.

**Tried.** Such rounds were counted twice. No order of the case then failed. But that halves every burst for one bin or one patient, though those can't grow so, and four tests that want such bursts admitted failed. It was not kept.

**Fix.** A chain is marked once one of its orders waits in two lanes for two others (`engine/crossing.go`). Its rounds then count four times, but for no more than the hospital has orders in flight.

| Tried | Orders that failed, at worst |
| --- | --: |
| No fix | 1,800 of 2,976 |
| Twice, for an order that itself crosses | 382 |
| Three times | 5 |
| Four times | 0, but 277 once single doses followed the crossing ones |
| Four times, for the whole chain | 0 |

The factor is measured for lookups in random order, and is no proof: a formulary that chose the worst order could still make a longer chain.
The first try seemed to change nothing, because these tests' cell was founded at library 0. It now has the newest.

**Cost.** A hospital with over 64 orders in flight gets 429 `lane_full` after about 16 rounds of crossing orders that all await the formulary, where it was 64. One field in the state. It waits for `upgrade`.

**Tests.** `TestOrdersWhoseLookupsAreAnsweredInAnyOrderDoNotFailThoughAnOutageFollows` and `TestABurstTooSmallToMakeALongChainIsAdmittedThoughItsLanesCross`. It was not played again on real processes.
