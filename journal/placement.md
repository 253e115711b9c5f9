# Who owns a hospital

**The problem.** `init --cells 2` made two cells that both admitted every hospital. An order resent to the other cell
was a second dose, and neither saw the other's doses.

| Option | Why not |
| --- | --- |
| Each replica reads a placement file | A stale copy on one machine is two owners. |
| A placement cell that the others ask | Every cell would depend on it, and its leases on clocks. |
| A hash alone | With 140 uneven hospitals it can't balance, and a new cell reshuffles them with no copy. |
| **A founding placement, signed and logged once, and then moves in the logs** | Chosen. |

A cell's log starts empty, so the first placement has to come from a file. `init` signs it with the authority's key, a
replica verifies it, and the first leader puts it in the log. Later ones are ignored. A cell added afterwards logs the
same placement, which does not name it, so it owns nothing. Ownership is checked when an order is applied, and when a read
is *answered*: checking as the read enters the log would let it be answered after the hospital had left.

**Redirects end.** A cell names the owner that it last heard of, with a version. That cell knows at least that version,
but for one moment: after the source hands over and before the destination hears. So a destination with a complete copy
holds requests and then answers 503, and does not redirect. Its 503 carries a `Location`, because if the move was undone
behind its back, a client that remembers it as the owner would otherwise stay for ever. Letting clients try other cells after any
503 was rejected: a cell that lost its majority would push its whole load through the others' logs.

**Shared shims.** Each cell has its own quorum, epoch, window of unanswered calls and outbox, and forwards at most 256
calls before the others get a turn. With two cells at 500 orders/s and three replicas of one frozen for 6 s, the other's
added p99 by the second was 29 to 43 ms before, and 23 to 40 ms during and after. The cells still share the outside
system itself: where its capacity is the limit, one cell's window can fill its queue. A cap for each cell at the shim was
rejected, since a bound call that is held back goes into doubt. Over HTTP the shim now [gives each cell a window](bugs/O1-cabinet-called-late.md). Otherwise regions with their own systems are the remedy.

**Twenty cells** in four regions ran on one machine from their bundles, 148 processes with standbys, at 1,000 orders/s
over 6,100 hospitals: none failed, and the audit was clean for one region alone and for the whole. Merged reports gave an
added p99 of 184.0 ms where the exact one was 183.5. The machine was overloaded by other work, so that says nothing of speed.
