# The beat

## The problem

An entry costs the cell about 40 packets, five syncs and dozens of wake-ups, whatever it holds. The old pacer spaced entries by a third of a commit's time, and not at all while commits took under 2 ms.
So a quick cell at 3,000 orders/s made an entry for every order or two. Once [the engine had left the loop](engine-off-the-loop.md), nothing else held the leader back.

## What was chosen

The leader makes one entry in a beat, and the first after a rest at once. The beat follows the bytes of the last 200 ms, from 1.2 ms when light to 3 ms at about 50,000 orders/s.
Shims and followers pace their writes in the same way, from 0.4 to 1.5 ms. The upper ends are from the skeleton and from arithmetic, and have not been tuned on a real cell.

Unless a row says otherwise, runs are of 3 or 4 s at 3,000 orders/s with `--skew 1`, on a quiet 32-core virtual machine. One throwaway build had a switch for each option, and the options ran in turn. Each run was audited.

| Least beat, ms | Added p50, ms | p99, ms | The nodes' µs an order | Packets an order |
| --- | --- | --- | --- | --: |
| 15bb5326 | 13.0, 11.9, 10.8 | 20.3, 19.8, 15.6 | 2,068, 2,052, 2,008 | 23 |
| None | 11.4, 11.5, 10.7 | 16.6, 16.3, 16.4 | 2,389, 2,407, 2,319 | 25 |
| 0.5 | 12.1, 11.9, 10.2 | 21.1, 16.7, 14.4 | 2,191, 2,088, 1,890 | 20 |
| 0.8 | 11.2, 11.0, 10.8 | 15.3, 14.9, 14.5 | 1,872, 1,743, 1,684 | 19 |
| **1.2** | 12.4, 11.3, 11.4 | 16.5, 15.2, 15.4 | 1,642, 1,471, 1,511 | 17 |

These had the old shims and the old engine. **Wrong guess:** that each of an order's four commits would wait half a beat longer, as in the skeleton. A beat of 1.2 ms cost about 0.5 ms, and not 2.4.
Probably entries that come closer than that only queue behind each other's syncs.

## What else was tried

The host's speed wanders by 10% between runs, which is more than these options gain. The stand-ins do the same work in each, so the figures here are divided by their CPU time. Each is the mean of four runs,
as a share of the row that has a beat of 1.2 ms, a shim's beat of 0.6 ms, channels, and a yield every 4 ms. That row took 1,423 to 1,516 µs, with a p50 of 12.3 to 13.7 ms.

| Change, by itself | CPU | Added p50 | |
| --- | --: | --: | --- |
| The log's and the engine's threads sleep in the kernel, and not on channels | 0.98 | 0.97 | |
| The same, and a yield every 8 ms | 0.96 | 0.95 | kept |
| The leader does not wake for a shim's report until its beat | 0.98 | 1.00 | dropped, as too little for another mechanism |
| A beat of 1.5 ms | 0.94 | 1.05 | dropped, since the wait wins |
| A shim's beat of 0.9 ms | 0.99 | 1.01 | dropped, and 0.4 was taken |

- **Go's monitor thread** took 8% of the replicas' time. A goroutine that only ever sleeps in the kernel passes for a hog after 10 ms. The monitor takes its processor away, and then looks again 50 times, 20 µs apart.
  So those goroutines now yield. The monitor left the top of the profile, and the nodes' CPU fell by 2 to 5% in the two pairs of runs that the host did not disturb.
- **Sleeping in the kernel was built, removed and brought back.** Without the yield it gained nothing. With one every 4 ms, the yields cost most of what it saved.
- **A message takes one system call,** where TLS made one for each 16 KiB. It was not measured by itself.
- **A commit notice that waits up to 0.3 ms for the next entry** saved 1% of the CPU, and cost 0.5 ms. Dropped.
- **`O_DIRECT` for the log** took 70 µs of CPU for a write and sync of 1.5 KB, against 78, and 70 against 105 for 48 KB. That was a small C program. It would save about 1%, and was not built.
- **`GOMAXPROCS=6`** on 32 cores saved 2 to 3%, and would cap the doors. Not taken.
- **Shims that write just in time for the beat,** as the skeleton's do, were not built. They need a margin of 0.3 ms for wake-ups, and wait a whole beat when they miss. A short beat of their own costs no more wait, and needs no clock.
- **Two replicas that vote late** were not built. Votes are the largest share of the packets, but a call would wait for the slowest of three and not for the third of five.

## Where all links are slow

A follower [counts syncs itself](commit-notice.md) only if it hears of two. It heard of the leader's and of its neighbour's, so where every peer was far it learned nothing. The leader held its notices back all the same.
Now a follower with no near peer tells the next one, round a ring. That is four messages for an entry, where telling all would be twelve. In the simulator an order then makes 14 hops between nodes, where the notices would make 17. It has not run on a real network.

## Beside 15bb5326

These ran in turn on the quiet machine, for 4 or 5 s each at 3,000 orders/s. The new build also has the rebuilt doors, shims and store.

| Row | Figure | 15bb5326 | Now |
| --- | --- | --- | --- |
| `capacity --rate 3000 --skew 1` | p50, ms | 12.8, 11.0, 16.6 | 11.7, 12.4, 12.9 |
| | p99, ms | 24.5, 16.0, 24.8 | 15.3, 16.4, 16.8 |
| | the nodes' µs | 2,050, 2,025, 2,095 | 1,307, 1,391, 1,445 |
| | MiB | 887, 882, 837 | 689, 711, 719 |
| `zones` | p50, ms | 24.9, 25.1, 25.7 | 23.8, 24.0, 24.4 |
| | p99, ms | 30.6, 34.6, 31.8 | 28.5, 28.5, 32.9 |
| | the nodes' µs | 1,457, 1,461, 1,465 | 1,354, 1,279, 1,309 |
| `kill-leader` | max if behind no other, ms | 54, 59, 53 | 52, 57, 49 |
| | p50, ms | 11.1, 11.5, 11.4 | 12.1, 11.7, 12.1 |
| `slow-leader` | times calm | 1.27, 1.11, 1.02 | 1.07, 1.02, 0.98 |

**The CPU is 0.68 of what it was, and misses its target of 0.6.** A longer beat would meet it, but the median wait on one machine is already about 0.5 ms worse in the calmer runs.

On a busy machine, `slow-disks` had a p50 of 11.6 s in both builds. `slow-zone` had 11.4 to 11.5 s in five runs, against 11.3 to 11.4 s in four and 8.8 s in one. `slow-checkpoints` and `follower-returns` were no worse in one run each.
The other rows with a slow or absent part were not run.

## How far the skeleton is

One profile of a real cell at 15,000 orders/s, on a busy machine, gave these µs an order over the five replicas. An order took 2.2 packets.

| The engines | Writing to sockets | The log's writes and syncs | Reading sockets | Go's scheduler | The store | The cores' own turns | Polling | The rest |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 154 | 24 | 21 | 15 | 14 | 11 | 9 | 8 | 60 |

The rest is mostly the door, the collector and the kernel. With the shims, the path there is about 200 µs. The skeleton's is 460 at 3,000 orders/s and 20 at 130,000, with a beat of 2 ms.
**The targets of 55 µs and 0.5 packets near capacity are missed.** Most of the path's cost is for each entry, so it falls as the rate rises. But an engine takes 31 µs an order, which keeps a cell near 30,000 a second.

On the quiet machine, in three runs of 4 s each with `--skew 1`:

| Orders/s | Longest beat, ms | Added p50, ms | p99, ms | The nodes' µs | Of which the path | Packets |
| --: | --: | --- | --- | --- | --- | --- |
| 24,000 | **3** | 41, 31, 29 | 3,794 refused, 52, 49 | 341, 320, 301 | 160, 158, 152 | 1.5 to 1.6 |
| 24,000 | 7, and a shim's twice as long | 44, 40, 42 | 67, 58, 66 | 293, 269, 285 | | 1.2 |
| 32,000 | 3 | 96, 176, 125 | 232, 19,041 refused, 196 | 249, 305, 250 | | 0.9 to 1.2 |

The longer beat saves a tenth of the CPU for 11 ms of wait, so it was not taken. The host stole 1.5 cores in the run that refused orders at 32,000. **We did not find why one run refused orders at 24,000.** Nothing was stolen then.
