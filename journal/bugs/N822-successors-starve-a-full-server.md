# N822. Successors starved a TLS server with no spare workers

**Found by** an independent model's test of the fix of [B3](B3-doubled-response.md), which had caused it. No release had it.

**Showed.** A vendor with no ids had 64 workers for 64 `sockets`, at 150 orders a second. 101 orders failed, and the median wait was 17 s, against 0.3 s before.

**Cause.** Above 40 renewals a second, each call first waited up to half a second for [a successor](../telling-responses-apart.md#ports) that no worker was free for.

**Fix.** Once a successor can't be had, the budget is 300 renewals a second for ten minutes. To open none at all would let one slow handshake use up the ports at 3,000 calls a second.
To allow 300 always would do so for two systems at one address.

That alone failed no order, but left the median at 2.8 s: all handshakes took turns at the one spare worker. So for that time the set also gives up an eighth of its sockets, and at most 32. The median was then 0.3 s, in 2 runs of 2.

**Test.** `TestAServerWithNoMoreWorkersThanSocketsKeepsUp` fails if the set gives up none.

**Cost.** Such a vendor has fewer calls at once, and once in ten minutes a new epoch and half a second's wait. Above 300 a second its `sockets` must be halved.
