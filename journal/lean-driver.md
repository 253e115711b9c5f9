# A feed, and a driver with no goroutine for each order

**Problem.** `load` and the benchmarks' driver took about 120 µs of CPU an order. At 130,000 orders/s that is 16 cores, and the target was 15 µs.
Against a fake cell at that rate, the old driver was 12 s late at the median in its best run. In three more it gave up on 45 to 60% of the orders.

Its profile at 18,000/s had no peak. Decoding the answer with `encoding/json` was 12%, the history 11%, the scheduler 14%, writes to sockets 10%, and the check
that the request comes back from JSON 8%. Most of the rest was the goroutine, contexts, timers and `select` of each order. It made 80 objects an order.

**The floor,** by estimate. An order is 170 bytes out, 650 in and 830 to the history. TLS and the kernel's copies take about 1.5 µs, one pass over the answer 0.5, making up the order 0.3
and encoding it twice 0.5. That is 3 µs, if a write carries a hundred orders. The traffic also has 1.5 reads for a hundred orders, each a request of its own at 150 to 400 µs. So with
`net/http` the floor is 5 to 9 µs.

## Options

| | For | Against |
| --- | --- | --- |
| A stream writer of the driver's own | The least CPU | A second copy of resending and steering, and users gain nothing. |
| Every request as a state machine, with the blocking calls on top | One path, and refusals are cheap too | It rewrites the budget, the queue, polls and hedges, and their tests with them. Not built. |
| **A first attempt with no goroutine** | The rules stay where they are, and no test of them changed | An order that meets trouble still costs a goroutine. |

**Chosen.** `onceclient.Feed` picks a replica once for a batch, and puts the lines on its stream. The stream's reader ends a task whose answer is a final 200. Anything else gives the task a
goroutine: another answer, a broken stream, a deserted replica, the end of the context, or 14 s with no answer. That goroutine runs `Submit`'s own code, which takes over the attempt
that is under way. One goroutine for each replica watches for the last three cases.

- A task whose deadline is under 15 s away starts with a goroutine. So no other needs a timer.
- The history is written in blocks by a goroutine of its own. The stream's reader now makes its lines, and a stalled disk must not make answers look late.
- Above 6,000 events a second the player wakes at most once a millisecond. We went by the rate of events, and not by a budget of wake-ups, which
  would have delayed an evenly spaced trace of 3,000 a second.

## Measured

`go test ./internal/lab/load -run '^$' -bench Player` plays 10 s against a fake cell in another process, over TLS. Orders are held for 340 ms on average, so 44,000 are in flight at 130,000/s.
**The machine had 5 to 14 busy threads for each of its 32 cores.** A starved process batches by itself and its scheduler does not spin, so these CPU figures are low, and the waits are high.
All are µs of the driver's CPU an order.

| Cell | Orders/s | Before | After |
| --- | --: | --- | --- |
| fake | 130,000 | 233, and three runs that collapsed | 11.9, 12.0, 12.9 |
| fake | 18,000 | 77, 80, 508 | 21, 23, 23 |
| fake | 3,000 | 104, 114, 118 | 60, 68, 69 |
| fake, a request each | 8,000 | 160, 208, 289 | 157, 160, 208 |
| real | 3,000 | 105, 114, 127 | 61, 66, 85 |
| real, overloaded in all but the run of 38 | 8,000 | 116, 121, 127 | 38, 59, 65 |

**With cores to spare, 15 µs is not shown.** At one to three busy threads a core, the feed's earlier forms took 19 to 29 µs at 130,000/s. In the run of 29, the reads were
about 6 µs, the scheduler 4, sending 6 and receiving 6.5. At low rates an order pays for its own wake-up, and for the probes and pings.

The wait that driver and fake add at 3,000/s, side by side, had a p50 of 1.1, 1.1 and 1.2 ms before, and 0.6, 0.6 and 0.7 after. Its p99 was 10 to 14 ms and 9 to 11, which is the machine's.

### Each change by itself

Each row is the final driver with one thing changed.

| Change | 18,000/s | 130,000/s | Objects an order |
| --- | --- | --- | --: |
| none | 20, 21, 22 | 11.9, 12.0, 12.9 | 7.5 |
| a goroutine for every order | 70, 74, 78 | 67, 72, and a collapse | 40 |
| a pick and a flush for every order | 21, 23, 24 | 12.2, 12.6, 16.9 | 7.8 |
| no beat | 21, 21, 23 | 11.1, 12.9 | 7.6 |
| none of the small changes below | 22, 23, 24 | 14.6, 14.8, 14.8 | 12 |
| traffic with no reads | 18, 19, 19 | 10.2, 12.1, 16.9 | 7 |
| `GOMAXPROCS=4` | | 10.5, 11.3, 12.9 | 7.5 |

- **Nearly all of the gain is the feed.** The other rows are close to the noise.
- **The beat and the batches show no gain on a starved machine.** With two busy threads a core, the first form took 21.6 µs with no beat, and 19.1 and 20.1 with it. We kept the
  beat, since a quiet machine would otherwise wake 29,000 times a second. That is reasoning, and wants a quiet run.
- **The small changes** are appended history lines, names from tables in the generator, reads that are not decoded, a smaller flight, and pages for a stream's unanswered lines.
  The pages and the smaller flight alone gave 12.3, 14.3 and 15.7.
- **Fewer processors** saved 3 to 4 µs with two busy threads a core, as idle ones no longer spin. We left that out: a failover gives thousands of orders a goroutine at once, and they need the cores.
- **A wrong guess:** to encode each line straight into the history's block, under its lock. The order's strings have left the cache by then, so the lock was held for about 2 µs a line. It was undone.

## On a quiet machine

These are three runs of 3b2a6f30 on a quiet 32-core AMD EPYC virtual machine. The command is the same.

| Orders/s | CPU an order, µs | Added p50, ms | Added p99, ms |
| --- | --- | --- | --- |
| 3,000 | 106, 140, 111 | 0.42, 0.56, 0.44 | 0.8, 1.1, 0.9 |
| 18,000 | 42, 49, 46 | 1.0, 1.1, 1.0 | 1.7, 1.9, 1.8 |
| 130,000 | 21.1, 21.8, 21.7 | 1.7, 1.8, 1.8 | 4.8, 6.8, 5.7 |
| 8,000, a request each | 258, 253, 264 | 1.4, 1.4, 1.4 | 11.2, 7.1, 8.9 |

**The target of 15 µs is missed.** The starved machine had shown little more than half of the cost. The old driver, and the changes one by one, were not run again.

## The audit and the waits at that size

We copied a real run of 49,499 orders 162 times, each copy with hospitals and a cell of its own: 8.0 million orders in 13 GB, read from memory. With 8 processors of the same busy machine:

| | Wall, s | CPU, s | Peak memory, GB |
| --- | --: | --: | --: |
| `unidose audit` | 123 | 176 | 5.9 |
| `unidose waits`, which `load` also runs at its end | 140 | 170 | 5.4 |

Both cope, and were left as they are. A run with few hospitals has larger parts, and was not tried.

## Still open

- The player sheds events beyond 250,000 in flight, as before. At 130,000/s that is an outage of 1.6 s.
- Reads have no place on a stream, so each costs as much as some twenty orders.
