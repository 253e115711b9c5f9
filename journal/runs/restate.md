# Beside Restate

These are the single runs of [the comparison](../../bench/README.md).

Added wait is in ms, and three numbers are three runs. Each Restate node had five cores of its own, and there were ten partitions.
Both hosts have 32 cores. On the quicker one, an earlier unidose added 6 ms at p50 and 10 at p99. **Quote the quicker host's
figures for Restate**, which are the best that we know of. They come from an earlier measurement, and the slower host did not reproduce them.

| host | orders/s | figure | Restate 1.8.1 | unidose at 2bf140a |
| --- | --- | --- | --- | --- |
| quicker | 1,000 | p50 and p99, ms | 31 and 44 | |
| | 3,000 | p50 and p99, ms | 73 and 145 | |
| slower (AMD EPYC) | 1,000 | p50, ms | 125, 126, 104 | 8.6, 9.3, 8.9 |
| | | p99, ms | 310, 230, 178 | 12.7, 13.7, 13.0 |
| | | CPU-s per 1,000 | 19.7, 19.1, 19.6 | 4.2, 4.5, 4.2 |
| | 3,000 | p50, ms | no figures | 10.2, 11.4, 10.5 |
| | | p99, ms | no figures | 14.8, 17.8, 15.1 |

On the slower host Restate and its handlers kept 19 or 20 cores busy at 1,000 orders/s, so it was probably short of processors.
Each of its runs at 3,000/s was stopped unfinished after 36 s. The runs were of 8 s, alternating, with fresh seeds. In each round the
processors waited for the host for 2.5 to 4.4 s in all with Restate, and under 0.7 s with unidose.

Restate's own figures, from the [notes of its release 1.2.0](https://github.com/restatedev/restate/releases/tag/v1.2.0), are for three
nodes with replication 3. They are a workflow's whole latency, on its makers' machines and not with our orders. An order has three stages of calls
and a call to a virtual object, so the workflow of three steps is the nearest, and probably the lighter.

| workflow | requests/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 3 steps | 549 | 15 | 69 |
| 3 steps | 16,844 | 58 | 98 |
| 9 steps | 303 | 31 | 93 |
| 9 steps | 8,571 | 116 | 163 |

So Restate carries far more than it does here, where five nodes share one machine and one disk.
