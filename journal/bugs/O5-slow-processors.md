# O5. Slow processors served nothing

**Showed** in `slow-processors-serve-nothing.py`. Each replica ran for 20 ms in every 500, and no order was acknowledged.

**Cause.** `timing.election` was a hard limit on a peer's silence.

**Fix.** A replica notes how long each peer keeps falling silent for, once it has done so three times running. If that is so of all but one of its peers, the limit
becomes twice that length (internal/core/replica/lapse.go). Replicas share these findings and go by the best, so one or two slow replicas lengthen nothing, not
even their own timeouts, and still lose the lead. The limit is back to normal within eight such lapses' time after the last. Heartbeats are as frequent as before.

To double the timeout while no tick is applied was passed over. It would also grow in a plain outage, and would shrink as soon as it had worked.

**Test.** `TestOrdersAreServedWhileMostProcessorsAreSlow`, with three and five slow, which also wants a quick failover afterwards.

**Cost.** While most replicas stall, a dead leader is replaced later. A silence of over 5 s still counts as an outage, and a shim still lets go of its
epoch when it hears no majority for `timing.silence`.
