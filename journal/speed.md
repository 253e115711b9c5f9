# Following the bottleneck

The tag `baseline` is `3da1ec4`, the first commit that did the whole job. On one 32-core machine at 3,000 orders/s its
added wait was 11 to 12 ms at p50 and 18 to 21 ms at p99 on an Intel host, and 16 to 19 and 26 to 34 ms on an AMD one,
for 3.0 to 3.6 CPU-seconds per 1,000 orders. Across zones it was 55 and 97 ms. `docs/benchmarks.md` has today's rows.
Its first two 60 s runs, on a machine busy with builds, had a p99 of 305 ms and, with two replicas killed and restarted,
42 ms. We did not find the cause of the 305.
Two runs of one build differ by about 2 ms at p99, and many of the trials below are single runs of 6 to 15 s.

## At the peak, the cost is waking up

A follower used 1.2 cores, and under a fifth of that was the engine. It switched threads 17,000 times a second, and 43%
of its time was in the kernel. These are virtual machines, where waking an idle core is dear.

| change | result | |
| --- | --- | --- |
| The goroutine that reads a message runs the core, and writes the answers | 7% less CPU, and no less wait | kept |
| No acknowledgment of a mere commit notice | 12 messages an entry in place of 16 | kept |
| Send the news of a commit before applying it | p50 19.8 to 17.4 ms, p99 38 to 28 | kept |
| Space messages by a share of the commit time | 10% less CPU, but 1 ms more wait on one machine; across zones, below | kept, only above 2 ms |
| At most one entry in flight | 81 ms at p50 across zones | dropped |
| Collect garbage at five times the live heap | no change on 32 cores; p99 83 to 58 ms on 2 | kept |
| `GOMAXPROCS` of 1, 2 or 6 | p50 42, 20 and 17 ms, against 17 to 20 | dropped |
| Huge pages for the heap | 2% less CPU, 8% more memory | dropped |
| [Speculation](speculation.md) | 2 ms less at p50 | dropped |

**Wrong guess.** We expected the first of these to halve the wait, since it removes some twenty hand-offs an agreement.
But the hand-offs had also let a replica write to its peers in parallel, and the two effects cancel.

**What is left.** Each of an order's four agreements takes 2.3 ms on the Intel host and 4 ms on the AMD one. There, with
timers in the code, a commit took 2.2 ms, of which the sync was 1.1 (a bare `fdatasync` with five writers: 0.4 to 0.6).
With the data in memory, the whole added wait fell only from 20 to 15 ms, so it is the hops and not the disk. The
driver and the stand-ins alone add 1.5 ms. The target of 6 ms leaves 1.1 ms an agreement, which one sync and five hops
don't fit into on these machines. Polling in place of sleeping might, at the price of a busy core for every node.

## Across zones, the cost is hops and packets

An order makes 27 one-way hops, so an almost idle cell adds 30 ms where the target is 22. The design counted 12 ms, but
left out the hops to the leader, from the leader to the voters, and between the shim and its system. Our test network
also runs in user space on each machine's two cores, so the leader paid for every packet: `baseline` sent 2,000 entries
a second there, and spacing cuts that to 500. The same build gave 37 ms at p50 in one hour and 45 in the next, and up to
109 with the leader on the slowest machine, so only alternating runs mean anything. Spacing that ignores the first
2 ms of the commit time gave p99 77 to 82 ms against 62 to 72, so it now becomes complete at 4 ms.

## At capacity, the cost is one thread

That has [a file of its own](capacity.md).

The [front door](door.md) has what HTTP costs, and what happens over capacity.
