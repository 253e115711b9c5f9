# N969. An order erases another order's early cancellation

**Found by** an independent model's test of the last fixes. 6b4191c7 has it too, and N1010's fix mended only half of it.

**Shows.** The DCs `205|310` and `|205` get AA before their orders. `205|310` comes, and then `100|205`, whose dose leaves. If they come the other way round, both are cancelled.

**Cause.** By the code, both cancellations are kept in one entry under the id 205. The record of the order 205 replaces that entry, so the second is lost.

**Fix.** Unless they all mean the order that takes the id, they go on waiting in the name's entry, for the rest of their retention. A repeat of one gets AA, and renews it.

**Cost.** It waits for `upgrade`, and takes a slot.

**Test.** `TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving`, the row "an order takes a shared id" of `TestAnOrderIsOneUnderEachOfItsNumbers`, and `TestACancellationThatAnOrderDisplacedMovesWithItsHospital`. The reproduction passed on real processes.
