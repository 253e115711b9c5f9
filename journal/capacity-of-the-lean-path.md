# The capacity of the lean path

2c756581 ran in turn with 15bb5326 on a 32-core virtual machine (AMD EPYC) that did nothing else. There were two sets of runs, each on a fresh machine.
The new lab tool drove both builds with `--binary`, so both had the new client and stand-ins. Every row had `--warm-up 2s --dir /dev/shm --replica-dir /tmp`, a fresh seed and a clean audit.

## Does a cell collapse?

[One load](records.md) at 30,000 orders/s for 100 s had got only 620,000 through. We ran `unidose load --rate 30000` against a default cell three times, with no audit.

| Set | Skew | Seconds | Sent | Acknowledged by then | Failed | A second |
| --- | --: | --: | --: | --: | --: | --: |
| First | 0.5 | 35 | 1,058,856 | 905,175 | 0 | 25,900 |
| First | 1 | 35 | 1,061,645 | 886,845 | 0 | 25,300 |
| Second | 0.5 | 100 | 3,033,991 | 3,022,869 | 0 | 30,200 |

**The collapse did not come again, and its cause is not known.** The last run kept up throughout, so neither the default traffic's hot bins nor billing's deferral sets such a limit in a calm cell.
The first two were overloaded, while the host withheld some processor time. They got 429s, and their clients' backlogs grew to 154,000 and 175,000. In their last 5 s they still served 25,700 and 23,900 a second.
An overload that lasts for minutes was not tried, so a collapse at a larger backlog is not ruled out. Nor did we time the 429s. [N580](bugs/N580-an-overload-clears-slowly.md) stays open.

[The run that refused orders at 24,000/s](beat.md#how-far-the-skeleton-is) did not come again either. That rate is within a tenth of what the overloaded cells served,
so a short slow spell could leave a queue standing for the 400 ms after which the controller refuses. That is a guess.

## Capacity

Each is `bench capacity --skew 1 --duration 5s`, with its runs in order. The rows at 15,000 and 54,000 are from the second set.

| Build | Cells | Orders/s | Added p50, ms | p99, ms | The nodes' µs | The driver's | The stand-ins' | Packets | Cores stolen |
| --- | --: | --: | --- | --- | --- | --- | --- | --- | --- |
| 15bb5326 | 1 | 15,000 | 125, 28, 34 | 246, 46, 69 | 423, 464, 460 | 43, 43, 44 | 64, 72, 73 | 1.6, 3.0, 2.7 | 0.9, 0, 0 |
| | 1 | 18,000 | 989, 479, 528 | 22,394 refused, 589, 617 | 545, 377, 399 | 71, 35, 36 | 78, 57, 59 | 1.8, 1.3, 1.3 | 0.1, 0, 0.2 |
| | 1 | 24,000 | 1,374, 1,796, 1,598 | 1,942, 2,549, 2,180 | 342, 371, 352 | 33, 37, 33 | 52, 55, 51 | 1.2, 1.3, 1.2 | 0, 0, 0 |
| 2c756581 | 1 | 24,000 | 32, 42, 33 | 74, 85, 58 | 317, 333, 310 | 33, 33, 32 | 51, 51, 48 | 1.5, 1.4, 1.5 | 0, 0, 0 |
| | 1 | 28,000 | 373, 545, 47 | 34,302 refused, 24,283 refused, 111 | 483, 398, 285 | 75, 49, 29 | 59, 46, 43 | 1.6, 1.2, 1.2 | 1.7, 4.7, 0 |
| | 2 | 48,000 | 48 | 103 | 321 | 28 | 36 | 1.2 | 0.2 |
| | 3 | 54,000 | 79, 56, 41 | 191, 229, 86 | 372, 373, 364 | 36, 34, 29 | 38, 38, 35 | 1.3, 1.4, 1.6 | 0, 0.1, 0.3 |
| | 3 | 66,000 | 94 | 198 | 312 | 24 | 28 | 1.0 | 0.3 |

Offered 24,000, the old build served 17,500 to 19,100 a second. So capacity rose from about 15,000 to 24,000, though a saturated old cell spends only a tenth more on an order.
The old build did not hold the 18,000 that was published for it. The host, the skew or the new client's single stream may be why. Against that figure the gain is a third.

## A slow or absent part

`slow-zone` ran beside the other rows, in a network namespace of its own. The host stole 7 cores in the old build's first run, and 1 in the new one's.

| Row | Figure | 15bb5326 | 2c756581 |
| --- | --- | --- | --- |
| `restart --duration 14s` | max, ms | 338, 185, 204 | 186, 200, 199 |
| | max if behind no other | 338, 29, 33 | 36, 25, 27 |
| | p50 | 31.7, 11.3, 11.4 | 15.5, 12.8, 12.4 |
| | p99 | 148, 17.6, 17.4 | 26.4, 17.3, 16.8 |
| `kill-zone --skew 1 --duration 5s` | max, ms | 315, 395, 352 | 182, 145, 157 |
| | max if behind no other | 295, 281, 273 | 64, 51, 47 |
| `slow-zone --duration 15s` | p50, s | 4.4, 3.1, 3.6 | 4.3, 3.6, 4.0 |
| | p99, s | 12.2, 12.3, 12.4 | 12.5, 11.8, 12.0 |
| | longest with no acknowledgment, s | 2, 5, 2 | 2, 2, 3 |

No order failed in `slow-zone`, and none was in doubt in `restart`. Both builds miss that row's 100 ms, by orders that were behind another.
Its median wait is about 1.2 ms longer in the undisturbed runs, which is 11%.

## A short, heavy overload

Each build's own lab tool and client ran `overload-10 --rate 18000 --duration 3s`, in turn on a third machine. There was time for only two runs each.

| Figure | 15bb5326 | 2c756581 |
| --- | --- | --- |
| Served, % of 18,000 | 94, 95 | 149, 139 |
| Neither served nor given a 429 | 0, 0 | 0, 0 |
| Normal after, s | not within either run | 2, 2 |

## Not run

`examples/payments` on one engine, the driver and the stand-ins by themselves, the other rows with a slow or absent part, and anything on several machines.
