# A hospital that outgrows its cell

We believed that `fair.Share` protected a cell's other hospitals, since no hospital can hold over half of a queue. The new row `big-hospital` showed otherwise.
With one hospital at 30,000 orders a second beside the usual 3,000, 14,753 of the others' 43,791 orders met a 429, and their added p99 was 7.5 s.

There were three causes. The queue to the log was one line, so everyone waited behind the flood. An overload shed its oldest orders, whoever had sent them. And when the queue's limit fell below what it held, `fair.Share` had room for nobody.

## What we tried

The simulated cell of `TestHospitalsThatOutgrowTheirCellGetAllTheRefusals` serves about 3,500 orders a second. One hospital sends 12,000, and sixty others 1,000, for 4 s. Each line adds to the one before, unless it was dropped.

| Change | The others' orders refused |
| --- | --: |
| None | 772 |
| Hospitals take turns, and the longest line is shed (`fair.Queue`) | 455 |
| Half of the limit is left free, and a shrinking window takes no room from the queue | 120 |
| A least limit of 1,024. Dropped, since an even overload then cleared too slowly for its test. | 0 |
| Room for 16 for each hospital that waits. Dropped. | 92 |
| Room for 4,096 while one hospital has over a quarter of the queue | 50 |
| Only that hospital is shed then | 0 |

That ends the refusals, but not the delay. The controller lets each commit take 100 ms before it gives way, and an order has four.

So a hospital that sends over half of a replica's orders first passes a *brake*. We made that a small window, and it failed. Admission is cheap, so a window of 256 let in all that was offered until the replies came, and commits then took 200 ms for seconds.
A rate works where the cost comes late: `fair.Throttle` falls while commits take over 20 ms more than the disks and the network explain.

This is a simulated cell that serves 33,000 a second. One hospital sends 90,000 to all five replicas, and 140 others 3,000. The waits are the others' whole waits, of which the outside systems take about 330 ms at the median.

| Second of the flood | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| No brake: p50 and p99, ms | 653, 932 | 710, 1,067 | 693, 1,018 | 690, 927 |
| With it | 613, 863 | 426, 667 | 368, 583 | 398, 598 |
| Served in all, with no brake | 25,700 | 34,600 | 31,800 | 33,000 |
| With it | 25,700 | 31,800 | 15,800 | 29,700 |

The big hospital pays with about a fifth of its throughput, and the first second is hardly better. The brake does nothing to a hospital that is alone in its cell, or has under 2,048 orders in flight, so slow machines don't ration the usual peak.
We chose a half and not a quarter because the nation's busiest hospital is a third of its cell, and must not be braked as it clears its backlog after a failover. Two floods of one size meet no brake.

## On real processes

`big-hospital` now sends 90,000 a second. We never had a quiet machine for it: other work kept the load at 70 to 230, and the cell served between a tenth and a half of its plan. So these runs say little about each change.

| Build | The others' orders that met a 429, in each run | Their added p99 from 2 s, ms |
| --- | --- | --- |
| Taking turns | 2,320 | 4,103 |
| A window as the brake | 3,443, 9,630, 899 | 2,659, 5,248, 921 |
| The throttle | 10,731, 0, 5,155 | 5,847, 761, 1,791 |
| What the brake holds no longer takes the others' room | 0, 3,137, 1,443 | 916, 2,524, 1,039 |
| The controller's window stays at 1,024 while the brake works | 18,790, 0, 0 | 9,377, 178, 255 |

The simulator had missed the last two causes, since its commits never got slow enough to cut the controller's limit. The calm p99 was about 30 ms.
The bad run of the last line began at a load of 230. Our guess is that commits then take over 100 ms whatever the big hospital is allowed, and the controller's least window can't carry 3,000 a second. That was so in the earlier runs that we traced.

## Which hospital to move

Each replica samples one order in 32 as it arrives, so refused orders count too. The engine's count of orders in flight would have been free, but it shows who was served and who is stuck, and not who asks.

## On a quiet machine

In one run of `big-hospital` at 1ff1edac, the others met no 429, and the big one was served 29,000 orders a second. But the others' p99 went from 16 to 191 ms, so it still hurts them.
The brake allows each commit 20 ms more, and an order takes four commits or more. A lower allowance was not tried.
