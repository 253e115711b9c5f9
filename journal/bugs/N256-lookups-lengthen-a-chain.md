# N256. Lookups that are answered in another order make a chain over twice as long

**Showed.** On real processes, with a cabinet that is not `ordered`. While the formulary was paused for 14.6 s, one hospital sent 62 orders to each of 24 to 48 bins, and each patient had 20 of them at bins drawn at random.
In four runs of six, from 1 to 59 orders failed at their deadline. With one dose a patient, or no pause, none did. The machine was overloaded, which cost a second or two.

**Found by** the model that tested the core.

**Cause.** [N208](N208-waits-chain-through-a-bin.md)'s limit counts the rounds of orders that have no position yet in the order of their admission. They take their positions as the formulary answers.
Where bins and patients cross, the longest chain of a shuffled order is about twice the sum of the two lanes' lengths, and not the greater of them.

**Tried.** Such rounds were counted twice. No order of the case then failed. But that halves every burst for one bin or one patient, though those can't grow so, and four tests that want such bursts admitted failed. It was not kept.

**Still open:** `lookups_in_any_order_test.go` shows it, and passes if the answers are not shuffled. To count more only for an order that waits in two crowded lanes is left to try.
