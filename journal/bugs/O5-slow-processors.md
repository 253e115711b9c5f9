# O5. Slow processors served nothing

**Showed** in `slow-processors-serve-nothing.py`. Each replica ran for 20 ms in every 500, and no order was acknowledged.

**Cause.** `timing.election` was a hard limit on a peer's silence.

**Fix.** A replica notes how long each peer keeps falling silent for, once it has done so three times running. If that is so of all but one of its peers, the limit
becomes twice that length (internal/core/replica/lapse.go). Replicas share these findings and go by the best, so one or two slow replicas lengthen nothing, not
even their own timeouts, and still lose the lead. The limit is back to normal within eight such lapses' time after the last. Heartbeats are as frequent as before.
Replicas tell the shims, which then wait as long for them, even beyond `timing.silence`.

To double the timeout while no tick is applied was passed over. It would also grow in a plain outage, and would shrink as soon as it had worked.

**Test.** `TestOrdersAreServedWhileMostProcessorsAreSlow`, with three and five slow, and stalls of up to 1.5 s, which also wants a quick failover afterwards.

**Cost.** While most replicas stall, a dead leader or shim is replaced later, and a shim that wakes from a pause may forward votes that are
up to twice a stall old, and 10 s at most. Stalls of several seconds still count as outages, since a leader uses no clock's reading that may be over 4.4 s old.

**Reviewed.** A second model played it in the simulator with a power cut, with two replicas down or deaf, with stalls of three lengths, and beside a slow link. All were served.
