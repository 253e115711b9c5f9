# N119. While billing was away, the Go client could wait 5.6 s for a frozen replica

**Showed.** In a test of [O11](O11-client-hangs-up.md)'s fix with three fake replicas. After a 429 with the cause `deferred_full`, and with the budget for hedges spent,
an order at a replica that froze ended after 5.6 s. Without that 429 it took 0.2 s.

**Cause.** The client took every 429 but `lane_full` for an overload. One hospital that is over its share of deferred orders gets `deferred_full` from an idle cell for as long as billing is away, and its
resends spend the budget. Every other hospital of that client then lost both ways of leaving a frozen replica.

**Fix.** `deferred_full` earns no patience (`metOverload` in once/onceclient/attempt.go).

**Test.** `TestOnlyARecentOverloadEarnsPatience`, which has gained that case.

**Cost.** A sender that resends such refusals with no pause can be throttled into hanging up, as it can with `lane_full`. The client's own resends keep to its budget.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third played it with three fake replicas, 100 refused orders of another hospital and a spent budget, over requests and over a stream. After `deferred_full` or `lane_full`, the order at the frozen
replica ended in 0.3 to 0.4 s. After `cell_full` it took 5.6 s, which is what [O11](O11-client-hangs-up.md) leaves open.
