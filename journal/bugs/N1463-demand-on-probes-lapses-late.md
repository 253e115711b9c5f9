# N1463. Under a deadline of half a second, a healed cell served none of five orders

**Found** by the simulator's `TestCellsChangeTheirVersionAmidFaults`, at seed 43041793711407 of 0506c236.

**Showed.** `no progress: cell a saw none of 5 new tasks through`. The zones were 26 ms apart, and each order made two lookups of up to 0.2 s in turn.
Two orders truly ran out of time. One was rejected for an allergy, which the check does not count as served. Two failed as `cabinet_unavailable` with a little time left, though the cabinet was well. No dose left for any.

**Cause.** The first was a late probe, so the next had to have half of its deadline left. [N971](N971-no-order-has-time-to-probe.md) lets that demand lapse after a deadline.
But it counts the half second that a cell adds, and no tick that lags. So the demand still stood 1.6 s later.

A run of CI then met it at seed 104039611247211.

**Fix.** The demand lapses after the time that an order has to make its call, which leaves out that half second. Both seeds pass.
Five orders in a row can still rightly miss so short a deadline, so the check may yet fail by chance. It is unchanged.

**Cost.** A late probe can recur half a second sooner.

**Test.** `TestASystemIsProbedInTheEndThoughNoOrderHasAsMuchTimeAsWasDemanded` now brings its order just after the lapse, and fails without the fix. Both seeds are in `TestUpgradesThatOnceFailed`.
