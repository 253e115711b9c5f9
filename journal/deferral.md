# Deferral: doses while billing is away

**The problem.** [Probation](probation.md) held back every priced dose while billing was away, though a bill can wait and a patient can't.
With billing down for 8 s at 6,000 orders a second, 26,580 orders failed, because the engine began to fail waiting orders after 3 s to keep the cell
from filling. Behind a gateway that said 502, with no `settle`, one lost probe held up every priced dose until a person came.

**The decision.** A system can be marked as one whose calls may be deferred, in the settings that the log holds. Orders don't wait for it
before the cabinet. An order that has nothing left to do but send such a call is *parked*: it leaves memory for its hospital's queue on the disk.
The index by name points there, so resends, reads and late replies find it as they find a record.

For every system, an order now fails early only after half the deadline, plus 6 s for the cell to notice a return. Until then a full cell answers 429.

| Question | Chosen | Passed over, on paper |
| --- | --- | --- |
| Where do owed calls wait? | On the disk, in a queue for each hospital. | In memory: ten minutes at 3,000 a second is 1.5 million orders, and every checkpoint writes them all. Among the records: they would hold up expiry, and a move's old copies could not be told from live ones. |
| When is an order parked? | Once billing has been out of reach for 0.5 s, or has no room. | At once: a shim that reconnects would turn acknowledgments into 202s. |
| How fast do they drain? | At most 2,000 a second, with 16 to 256 at billing at a time as its replies are slow or prompt, and only into the emptier half of the cell. | As fast as there is room: the calls of new orders would queue behind thousands, and go into doubt. |
| What id has a call that moved? | The one that it had in its first cell. | A new one: after a restore, nobody could find in billing's log that another cell had sent it. |
| Who gets 429 at the limit? | Every new order of a hospital that has used up its share. | Only priced orders: the price is known only after admission. An admitted order can't be turned away, so it would have to fail. |
| How does the Go client wait? | Its deferred orders take turns, 128 a second while they are still deferred, and [up to 2,048 at a time](bugs/T1-chaos-at-capacity.md) as they are found to have ended. | A backoff for each order: doubling from 1 s is ten resends for each order in ten minutes, or 25,000 a second. |

**Probes.** With a backlog there is always a call to probe with, and a 502 comes back at once, so probing would make hundreds of doubts a second.
The wait after a lost probe starts at 1 s and doubles up to 64 s. That alone would be slow to notice a return. So a system with `settle` is also asked
about one call in doubt twice a second, which risks nothing, and about all of them once it is back.

**Moves and restores.** The pages of a move copy the queue while the source goes on draining it, and each says which copies are out of date.
The source stops when the hospital is frozen, and the destination starts with the receipt. Orders that were parked on restored disks take their bills from the action log, and so do those
that are copied again to a destination that lost them. For that, the source keeps what it handed over, as records that have no end.

**Measured.** Real processes on one busy machine, one run each. Every audit was clean, and no order failed.

| Billing | Orders a second | Doses | Afterwards |
| --- | --: | --- | --- |
| is down for 90 s | 3,000 | From an order to its dose took 320 ms at p99 and 503 ms at most. Before the outage those were 523 and 657 ms. | The backlog drained at 2,000 a second, and new doses took 483 ms at p99. |
| says 502 for 15 s, with no `settle` | 23 | None was delayed by more than 121 ms. | Eight calls were in doubt, and no other waited. The rest were billed within 2.2 s. |
| says 502 for 100 s, with `settle` | 23 | None was delayed by more than 158 ms. | Orders were normal after 1 s, and all were billed within 1.7 s. |
| is down for 8 s | 6,000 | Many were late, in two runs. Other work had overloaded the machine, so these runs show only that none fails. | |

| Seconds into the outage of 90 s | 15 | 30 | 45 | 60 | 75 | 90 |
| --- | --: | --: | --: | --: | --: | --: |
| The largest replica, MiB | 323 | 370 | 429 | 420 | 440 | 429 |

The client does grow: `unidose load` keeps a goroutine for each unfinished order, and reached 5.6 GiB.

**Limits.** A call that was sent and then found void stays in memory, and its hospital can't move until it is answered, unless it was a [probe](bugs/C2-one-drug-halts-the-cell.md). `reconcile` holds a log
against a parked order's earlier calls only once that order has been resumed.

An HL7 sender in the original mode gets AR for a parked order, at once and for as long as the outage lasts: one connection got 1,772 in 5 s. If it
sends nothing else until that message is acknowledged, deferral gains it nothing. The door can't say AA, since an acknowledgment means that every call was made.

**A wrong guess.** The first version marked an order as ready to park before it had looked at all of its calls. A controlled dose that still
waited for the register was then run again without end. The simulator hung on its first seeds.
