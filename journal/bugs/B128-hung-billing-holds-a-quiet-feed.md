# B128. Hung billing held a quiet feed for 10 s an order

**Cause.** A waiting sender is answered when its order ends or is parked. On a quiet feed each order is the next probe of billing, so none was parked.

| Option | Why not |
| --- | --- |
| Park the probe | Its call is out, and its reply must find it. |
| The door waits in slices, and reads the record | Each slice is one more entry, just when a cell is overloaded. Billing that is only slow would get AR. |
| End the wait at every door | A call in doubt may last until a person acts, and a JSON client would then resend ten times a second. It has other connections meanwhile. |
| The replica ends the wait of a door that asks for it | Chosen. At each tick it asks the engine about those tasks. Nothing that is replicated changes. |

Three orders, 10.5 s apart, each took 10 s. They now take 3.7, 0.2 and 0.3 s. The first waits for `timing.call`, since until then billing may only be slow.
The code is still AR, since AA says that the order has been billed.
