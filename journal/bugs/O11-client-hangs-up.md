# O11. Under a storm of resends the Go client hung up on live replicas

**Showed.** `unidose-lab bench slow-storm --rate 5000`, with the nodes on two cores. The cell served 19% of its capacity with its replicas half idle.

**Cause.** The throttle stops reading a connection whose requests are being refused, so its pings go unanswered. The client dropped it after 350 ms of silence, and sent all that was on it again.

**Fix.** A link doubles that limit, up to 16 times, whenever its replica fell silent and then took a new connection promptly. A frozen replica can't do that. The limit falls back after a slow or failed dial, or half a minute of calm.

**Test.** `TestPatienceGrowsForABusyReplicaAndNotForAFrozenOne` and `TestPatienceEndsAfterACalm`.

**Cost.** A replica that freezes just after it was busy keeps its connections for up to 5.6 s. Hedges move their requests meanwhile, within the client's budget.

**Reviewed.** A second engineer read the change, and found nothing.

**Still open:** the row is no better. In three runs each on a quiet machine, 4d6f7d2 served 35, 47 and 39% of that rate, and this change 41, 41 and 25%. Thousands of orders
were never served by either. So hanging up is not the whole cause, or two cores carry less than that rate. `storm-of-resends.py`, among the known bugs, runs the row.
