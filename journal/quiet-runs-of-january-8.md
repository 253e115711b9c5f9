# The fixes and the new formats, on a quiet machine

One quiet 32-core AMD EPYC virtual machine ran the old build, 15bb5326, and the new one in turn, three times each. Waits are added waits, and CPU is for one order.

## After the fixes of right answers, and before the new formats

`unidose-lab bench peak kill-zone --skew 1 --duration 12s`

| Row | Figure, ms | Old | New |
| --- | --- | --- | --- |
| `peak` | p50 | 13.2, 11.5, 10.8 | 11.7, 11.3, 11.3 |
| | p99 | 21.3, 16.8, 16.1 | 17.1, 16.7, 16.4 |
| `kill-zone` | max, if behind no other | 288, 287, 289 | 81, 92, 94 |
| | max over all | 288, 321, 342 | 190, 188, 180 |

The calm figures did not change. A killed zone costs 200 ms less, since the new leader [no longer waits for a fourth clock](time-by-agreement.md#what-went-wrong-on-the-way) when three agree.

## With [the new formats](formats.md)

`unidose-lab bench capacity --rate R --skew 1 --dir /dev/shm --replica-dir /tmp`. The new driver and stand-ins drove both builds' nodes.

| Run | Figure | Old | New |
| --- | --- | --- | --- |
| 3,000/s for 10 s | p50, ms | 13.4, 12.6, 11.6 | 13.2, 12.0, 11.8 |
| | p99, ms | 22.5, 18.6, 17.0 | 18.9, 18.2, 17.3 |
| | nodes, µs | 2,100, 2,119, 2,076 | 2,116, 2,079, 2,027 |
| | memory, MiB | 1,062, 1,047, 1,032 | 1,011, 1,021, 1,041 |
| 15,000/s for 8 s, with `--split` | p50, ms | 87, 55, 104 | 137, 43, 48 |
| | p99, ms | 142, 128, 177 | 267, 91, 82 |
| | nodes, µs | 475, 482, 468 | 476, 497, 495 |
| | path, µs | 204, 239, 232 | 235, 227, 246 |
| | five engines, µs | 214, 207, 198 | 204, 214, 209 |
| | store, µs | 57, 36, 38 | 37, 56, 40 |
| | packets | 1.78, 2.11, 1.70 | 1.60, 2.39, 2.20 |

At 15,000/s the host stole 0.5 cores in the first new run, and 0.17 in the first old one. At 3,000/s an order took 21 to 23 packets.

**The formats alone gain no CPU an order.** A cell that keeps up better makes more and smaller batches, and nothing yet bounds the packets. That is a reading of the packet counts, and was not measured apart.

**Against a real cell, the driver and the stand-ins are far above their targets of 15 and 20 µs.** The driver took 173 to 188 µs at 3,000/s, and 53 to 59 at 15,000. The stand-ins took 407 to 431, and 72 to 79.

[The driver](lean-driver.md#on-a-quiet-machine), [the stand-ins](lean-standins.md#on-a-quiet-machine) and [one engine](one-engine.md#on-a-quiet-machine) were also measured alone.
