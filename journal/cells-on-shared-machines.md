# Several cells on the same five machines

One cell's leader spends about 33 µs of one thread on each order, so a cell stops at 18,000 to 25,000 orders/s however
large its machines are. Five 8-core machines can carry more only as several cells. `init --hosts` could already lay that
out, but three things were missing: a way to choose how many cells, leaders on different machines (three of four had started on one),
and tools that keep up.

Every figure here is from one 32-core machine that other work kept at a load of 100 to 200. Waits meant nothing there, so
only CPU time is given, and even that varied by a third between runs. The [last section](#what-separate-machines-showed) has what separate machines showed.

## How many cells

A region may give its `rate`, and gets one cell for each 15,000 orders/s: about two thirds of a leader's limit. Choosing
by the machines' cores was rejected, because each cell pays for its own messages, and spare cores would then buy only cost.

Placing hospitals needed no change. With `init --skew 1`, and 2 to 9 cells, the busiest cell is within 1% of the best
that is possible. From six cells on, that best is the busiest hospital alone, with 18% of the orders.

## Where they lead

Each cell that shares a machine has a *preferred* replica, which follows from the order of the file. It wins a tie in the
comparison of costs that already moves the lead. A clearly higher cost still loses.

| Tried | What happened |
| --- | --- |
| No preference | On loopback, both of two cells led on the first machine. |
| It wins every tie | A replica that is slow only while it leads gets the lead back again and again. So one that loses the lead and stays up wins no tie for five minutes. |
| It wins only against the leader | In the simulator, a lead that left a slow replica moved twice. So it also wins a tie between successors. |

Four cells then led on four machines within 8 s of starting. While a preferred replica is down nothing spreads its
cell's lead: with a zone killed, two cells led on one of the three machines that were left.

## Should cells share a process, a link or a sync?

Not for now. These are 15 s at 6,000 orders/s, one run each, with clean audits. The shares are of the replicas' profiles.

| | 1 cell | 2 cells | 4 cells |
| --- | --- | --- | --- |
| replicas and shims, µs an order | 662 | 785 | 808 |
| replicas' reads and writes, system calls an order | 3.2 | 5.1 | 4.2 |
| all system calls, which bounds what a shared link and sync save | 9% | 13% | 13% |
| writing to sockets | 3.0% | 4.6% | 4.3% |
| writing and syncing the log | 1.3% | 3.3% | 2.9% |
| Go's scheduler, which a shared process might save | 4.6% | 6.8% | 5.4% |

The run of one cell was overloaded, and refused half of its orders at least once. A busy machine makes batches large, as
they are at capacity, so these shares are too low for a light load, where one cell is the answer anyway.
Four cells that shared everything perfectly would save at most three quarters of 18%. That would not pay for a queue of
one cell's messages behind another's snapshot, or for one crash ending a replica of every cell.

## What one shim and one stand-in can serve

| One system's | µs a call on its one thread | in all | calls/s at which that thread is full |
| --- | --- | --- | --- |
| shim, at 6,000 orders/s from 1, 2 and 4 cells | 10.5, 12.6, 11.8 | 25 to 27 | about 80,000 |
| stand-in, at 60,000 calls/s, before | 12.1 and 12.9 | 21 to 22 | about 80,000 |
| the same, once it no longer checks JSON that it has already parsed | 10.3 and 11.0 | 20 to 21 | about 95,000 |

An order calls a system at most once, so a shim's limit is about 80,000 orders/s, and the number of cells made no clear
difference. That is an extrapolation. Plan on 60,000, with 2 cores for each shim; 130,000/s takes three regions.

## The audit and the waits

`audit` read everything into memory, which for 5 minutes at 60,000/s, or 18 million orders, would have been 80 GiB. The
benchmarks already audited a few hospitals at a time, but one part after another, and a part was often one hospital, which is
checked on one thread. Both now use the same code, which checks parts side by side, up to 1.5 GiB of files at once.

| | orders | time, s | CPU, µs an order | peak memory, GiB | estimate for 18 million |
| --- | --- | --- | --- | --- | --- |
| `audit`, before | 183,000 | 8 | 50 | 0.8 | 80 GiB |
| `audit`, now | 2,200,000 | 16 | 48 | 7.3 | 2 to 3 minutes, 17 GiB |
| `waits` | 2,200,000 | 23 to 70 | 20 to 22 | 1.4 | 3 minutes or more, 11 GiB |

The large run is twelve copies of the small one, renamed and moved in time. A hospital is never split, so at `--skew 1` the busiest alone
would take about 15 GiB. The files take 1.7 kB an order, so a run that large is best audited one cell at a time, beside that cell's driver.
Parsing without copying was tried in `waits`, and made no difference.

## What separate machines showed

[The runs](runs/several-cells.md) were on five 8-core machines in three zones, whose network is emulated on their own cores. Three guesses above were wrong.

| We had guessed | What we found |
| --- | --- |
| Four cells would hold 60,000 orders/s, since each loop holds 15,000. | They hold 18,000 at a p99 of 100 ms, and serve 42,000 at most. The wait gives first: an order crosses the network some twenty times, and each crossing grows with the packets. Two cells hold as much as four. |
| A shim's limit is its thread, at about 80,000 orders/s. | With twelve cells, one shim's machine gave way at 45,000, while the shim used under a core. Sixty replicas were sending it votes. The replicas refused almost nothing, because their controller does not see a queue at a shim. |
| Preferred replicas would keep the leaders spread. | Under load the lead moves, a preferred replica then rests for five minutes, and all cells choose the same machine. We could not show that it cost anything. |

So the case against sharing a link between cells, which was made on loopback, does not hold where each packet is dear. That is the next design to try.
On one machine the limit is still the loop, at 42 µs an order with no part that stands out. Decoding replies takes a tenth of it, and could move to other threads.

## Leaders that stay apart

A cell is now planned for 45,000 orders/s, so the nation is three cells on five machines. With a zone down they have three machines, and each must have one leader. The row `leaders` showed two on one machine for 7.4 of the 10 s that a zone was down.

| Weakness | Now |
| --- | --- |
| A cell had no preference while its preferred replica was down. | Every cell works out the same plan from the file and from which machines it hears. A displaced cell takes a machine with no leader, and no other cell moves. |
| The preferred replica won only ties, so 2 ms between zones drew leaders to the shims. | It is let off 5 ms. Distant zones still outweigh that. |
| One loss of the lead ended the preference for five minutes. | That takes a loss within 30 s of gaining it, and is undone if the successor does no better. Meanwhile the cell prefers a free machine. |

We considered having the shims tell each cell where the others lead. It would be exact, but needs a message and can chase itself. The plan has one gap: two cells whose preferred replicas both rest may pick the same free machine, since neither knows of the other's rest.

In one run afterwards, at a load of 260, no two leaders shared a machine before, during or after the outage.
In a second, at a load of 330, the leaders took 8 s to spread from the start, so the row **missed** by 0.2 s before the outage. They then shared a machine for 2.8 s after the election, and not at all after the return.
An election does not favour the preferred replica, so that second move remains.
