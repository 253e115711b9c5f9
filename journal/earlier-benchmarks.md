# Earlier benchmarks

These were measured up to 6033e26, and "now" means the commit that each section names. [Today's figures](benchmarks-of-january-6.md) replace them.
The figures for Restate are unfair to it, since it ran untuned on a busy machine.

*Added wait* is an order's wait from its scheduled send, less the outside systems' time on its critical path. A failed
or refused order counts as infinitely slow. Every unidose figure is from a run with TLS and fsync on, a fresh seed and a
clean audit. Times are in ms. Three numbers in a cell are three runs, in the order they were made.

## What failing closed, security and the library cost

The sections after this one were measured before that work, at 8cd06f5 or earlier.
Each pair of commits alternated on a 32-core AMD host. The *host's wait* is how long, in all, a run's processors waited
for the host to run them.

| change | figure | before | after | |
| --- | --- | --- | --- | --- |
| Failing closed and security: 8cd06f5, then 979efe2 | `peak` p50, ms | 10.7, 10.3, 10.8, 10.3, 10.8 | 10.9, 11.0, 11.2, 10.8, 10.9 | 2% worse |
| | `peak` p99, ms | 18.3, 15.3, 16.3, 17.0, 17.4 | 16.8, 16.7, 17.1, 16.9, 16.7 | the same |
| | host's wait, s | 0.3 at most | 0.3 at most | |
| The library: 979efe2, then 0afe049 | `peak` p50, ms | 12.4, 10.5, 10.6 | 11.5, 11.0, 10.5 | 4% worse |
| | `peak` p99, ms | 23.6, 16.1, 16.1 | 17.2, 17.7, 15.6 | 7% worse |
| | p99 at 17,000/s, ms | 109, 55, 68 | 106, 69, 58 | the same |
| | p99 at 19,000/s, ms | 121, 76, 71 | 159, 166, 97 | worse |
| | p99 at 21,000/s, ms | 148, 106, 129 | 359, 297, 208 | worse |
| | the engine's time for an order, µs | 17.5, 15.7, 16.6 | 20.3, 20.2, 19.5 | 22% worse |
| | host's wait, s | 31.5, 3.5, 1.4 | 5.4, 2.1, 0.8 | |
| All three: 8cd06f5, then 116b660 | `peak` p50, ms | 11.4, 11.2, 11.1, 10.8, 10.4 | 11.3, 12.1, 11.6, 11.8, 12.0 | 6% worse |
| | `peak` p99, ms | 19.8, 17.7, 16.7, 16.0, 16.1 | 17.5, 18.2, 17.7, 20.1, 18.4 | 9% worse |
| | host's wait, s | 2.5 at most | 2.5 at most | |

The last column compares medians. The library was meant to cost at most 5%, and **it missed that**. Capacity, the highest rate
with a p99 of 100 ms or less, fell from about 20,000 orders a second to about 18,000. One thread applies every entry, and an order now
takes it longer; the [journal](library.md#what-it-costs) says why. The library's cost to the peak's p99 is smaller than the
spread between runs, so three runs can't show that it is within 5%.

## One machine

A virtual machine with 32 vCPUs (AMD EPYC), 125 GiB, ext4, Linux 6.18 and Go 1.26.8, which also runs the driver and the
stand-ins. Runs of the tag `baseline` (3da1ec4) alternate with runs of *now* (24a79cc), both under now's driver.
The host has other tenants, and † marks a round in which it was busy. Now's third round from `peak` to `slow-calls` was
taken again, with no run of `baseline`, and that is the fourth number. The other † rounds were not taken again.

**Most targets for speed are missed.** At the peak we add 10 ms at p50, where `baseline` adds 18 and the target is 6.
No order failed in any fault row, and no doubt arose.

| row | figure | target | baseline | now | |
| --- | --- | --- | --- | --- | --- |
| `peak`, 3,000/s | p50 | ≤ 6 | 16.9, 19.0, 17.6 | 9.8, 10.2, 10.8†, 9.6 | **missed** |
| | p99 | ≤ 12 | 28.7, 33.6, 28.5 | 15.6, 70.7, 16.3†, 71.7 | **missed**; twice worse |
| | max | | 321, 338, 342 | 306, 318, 323†, 338 | |
| | max, behind no other | | 42, 46, 43 | 25, 161, 25†, 221 | |
| | CPU-s per 1,000 | | 3.21, 3.21, 3.20 | 2.15, 2.19, 2.26†, 2.11 | |
| | MiB, replicas and shims | | 1,010, 1,011, 1,012 | 1,647, 1,670, 1,682†, 1,677 | worse |
| `peak` again, at d3ecf69 | p50 | ≤ 6 | 17.0, 17.3, 15.6 | 10.0†, 10.6, 10.1 | **missed** |
| | p99 | ≤ 12 | 29.7, 28.5, 26.2 | 15.3†, 16.3, 15.4 | **missed** |
| `kill-leader` | max | ≤ 300 | 368, 303, 324 | 294, 280, 303†, 341 | **missed** twice |
| | max, behind no other | | 69, 68, 66 | 55, 155, 49†, 49 | |
| `kill-zone` | max | ≤ 300 | 285, 299, 303 | 340, 299, 326†, 271 | **missed** twice |
| | max, behind no other | | 82, 86, 80 | 57, 51, 59†, 58 | |
| `freeze-leader` | max | ≤ 1,000 | 573, 621, 626 | 596, 576, 605†, 572 | met |
| | max, behind no other | | 516, 517, 500 | 457, 466, 464†, 462 | |
| `restart` | orders in doubt | 0 | 0, 0, 0 | 0, 0, 0†, 0 | met |
| | max | ≤ 100 | 337, 361, 308 | 305, 362, 330†, 272 | **missed** |
| | max, behind no other | | 65, 38, 65 | 30, 28, 123†, 26 | |
| `hot-bin`, other lanes | p50 | ≤ 6 | 16.0, 17.9, 18.1 | 11.6, 10.5, 11.9†, 10.4 | **missed**, as `peak` is |
| | p99 | ≤ 12 | 27.6, 32.3, 33.3 | 18.4, 16.4, 19.4†, 15.8 | **missed**, as `peak` is |
| `slow-calls`, other lanes | p50 | ≤ 6 | 15.6, 16.2, 17.2 | 12.4, 10.7, 10.7†, 10.0 | **missed**, as `peak` is |
| | p99 | ≤ 12 | 25.5, 26.6, 31.1 | 20.9, 16.5, 17.8†, 15.1 | **missed**, as `peak` is |
| `capacity`, for 15 s | orders/s at p99 ≤ 100 | 30,000 | 6,000 | 20,000 | **missed** |
| | p99 there | ≤ 100 | 57, 41, 45 | 90, 68, 82 | |
| | CPU-s per 1,000 there | ≤ 0.35 | 1.92, 1.80, 1.80 | 0.70, 0.69, 0.69 | **missed** |
| `overload`, twice that | served, % of capacity | ≥ 80 | 132†, 173, 167 | 81†, 107†, 110 | met |
| | neither served nor 429 | 0 | 0†, 0, 0 | 0†, 0†, 0 | met |
| | normal again after, s | ≤ 10 | 19†, 2, 3 | not in 20†, 19†, not in 20 | **missed** |
| the same around 16,000/s, at d3ecf69 | served, % of that | | | 125†, 145, 145 | |
| | normal again after, s | | | 17†, 1, 1 | |

**Two of now's four runs of `peak` stalled,** on a quiet host, for up to 161 and 221 ms, and that set their p99. In the
first, two seconds had a p99 of 137 and the rest 26 or less. One run of `kill-leader` had such a second before the kill.
`baseline` had none. We have not found the cause: nine more runs, six of them with timers in the code, did not stall.

**The max is not the fault's.** By the serial rules an order waits for an earlier one at the same bin, or for the same
patient and the same or an interacting drug. That alone costs over 300 ms, as `peak` shows. *Behind no other* leaves out
the orders that were due while such an order was unacknowledged: 1.2 to 1.6% of each run. The verdicts are on all orders.

**Capacity.** The other rates tried, with their p99. Baseline: 8,000/s 137, 101, 79. Now: 16,000/s 79, 55, 53; 18,000/s
57, 52, 66; and **30,000/s 4,710, 3,947, 4,557** over only 4 s, in which a third of the orders met a 429 and were resent.

**Overload.** Now refuses 57†, 44† and 43% of the orders with a 429, and `baseline` 1†, 0 and 0%. Our backlog is gone in
1 to 2 s. But 20,000/s is the edge: afterwards each second's p99 is 65 to 158, and "normal" is 100 or less from then on.
In the first run it was over 175 in every second, even before the overload. `storm` was not run here.

### Beside the floor and Restate

The floor is the same trace straight at the stand-ins. [Restate](../bench/README.md) 1.8.1 runs on five nodes, untuned and
without TLS. It expects idempotent outside systems, which these are not. At 1,000/s the runs of one round share a seed.
The figures marked ‡ are from an earlier sitting, at 635ac47.

| row | figure | baseline | now | floor | Restate |
| --- | --- | --- | --- | --- | --- |
| `light`, 1,000/s | p50 | 13.2†, 11.9, 12.6 | 9.2†, 9.8†, 8.2 | 1.2†, 1.2†, 1.0 | 213†, 172†, 146 |
| | p99 | 19.7†, 16.1, 18.3 | 13.5†, 14.4†, 12.2 | 1.9†, 1.9†, 1.5 | 410†, 359†, 327 |
| | CPU-s per 1,000 | 6.8†, 6.7, 6.8 | 4.4†, 4.6†, 4.1 | | 22.0†, 22.9†, 22.7 |
| 3,000/s | p50 | above | above | 1.4, 1.3, 1.3† | none, 10,756, 9,779 ‡ |
| | p99 | above | above | 2.3, 2.3, 2.2† | none, 16,124, 14,880 ‡ |
| a node killed, 1,000/s | max | | above, at 3,000/s | | 5,711, 6,762, 5,519 ‡ |
| | calls duplicated | | 0 | | 236, 134, 175 ‡ |
| | of them at the cabinet | | 0 | | 64, 50, 64 ‡ |

The target at 1,000/s, a tenth of Restate's p99 in the same sitting, is met. But another sitting gave Restate a p99 of
135 to 216, of which ours is only about a tenth. Restate did not keep up with 3,000/s, and its first run there was
stopped after 40 s with no figures.

**The other doors and the monitoring** ‡ showed no cost. With the API served past the metrics, tracing and routing in
`internal/front/server`, the peak took 2.90, 2.83 and 2.93 CPU-s per 1,000, against 2.87, 2.87 and 2.89, and its p50 was 14.3, 15.7
and 15.5, against 14.5, 14.8 and 16.0. Runs of 5 s cannot resolve 5% at p99. Nothing read the traces or the metrics.

### Where the peak's added wait goes

Means, with p99 in brackets. Each stage is one agreement, and they cost about the same.

| stage | baseline | now |
| --- | --- | --- |
| send to formulary call | 5.0, 5.6, 5.1 (11, 14, 11) | 2.8, 3.2, 3.1†, 3.1 (5.3, 6.6, 5.7†, 6.5) |
| its reply to cabinet call | 4.6, 5.1, 4.7 (11, 13, 11) | 2.6, 3.0, 2.9†, 2.9 (5.2, 6.0, 5.4†, 6.2) |
| its reply to billing and register calls | 4.4, 5.0, 4.6 (11, 12, 10) | 2.4, 2.8, 2.7†, 2.7 (4.9, 5.5, 5.1†, 5.4) |
| last reply to acknowledgment | 4.5, 5.1, 4.6 (11, 13, 10) | 2.8, 3.2, 3.1†, 3.0 (5.7, 7.2, 6.1†, 6.5) |

![Added wait by the second](benchmarks.svg)

An earlier run, at 3af3b2b. The fault strikes at 4 s, and the frozen leader is woken at 8 s.

### Commands

Build the tool with `go build ./cmd/unidose-lab`. Inside the source tree it builds `unidose` afresh for each run. Elsewhere it
uses the `unidose` beside it, or the one that `$UNIDOSE` names.

```sh
unidose-lab bench peak
unidose-lab bench floor --warm-up 1s --duration 15s
unidose-lab bench kill-leader kill-zone freeze-leader restart hot-bin slow-calls --duration 12s
unidose-lab bench capacity --rate 20000 --connections 16 --duration 15s
unidose-lab bench overload --rate 20000 --connections 16 --duration 8s
unidose-lab bench light --seed $SEED --warm-up 5s --duration 20s
unidose-lab bench floor --rate 1000 --seed $SEED --warm-up 1s --duration 6s
bench/run --rate 1000 --seed $SEED --warm-up 5s --duration 20s
bench/run --rate 1000 --warm-up 6s --duration 9s --kill 2    # ‡
bench/run --rate 3000 --warm-up 6s --duration 4s             # ‡
```

For `baseline`, build that tag and add `--binary` with its path. `restart` goes on until every node has had its turn.

`unidose-lab bench --help` lists every row, among them those in which a replica, a disk or a link is slow, or billing is away.
`--brief` prints one line for each, and `--plain` uses a client that is not ours. Rows on zones need Linux and root.
[The journal](bench.md) says what each fault and figure means.

## Across three zones

Five 2-core virtual machines (AMD EPYC) in zones of 2, 2 and 1, with round trips set to 2 ms between zones. The third zone
also has a 4-core machine for the shims, and an 8-core one for the stand-ins and the driver. The network runs in user space
on the same cores, and the machines differ by up to a factor of two, so each run names its leader: a1 and a2 share a zone,
as do a3 and a4. Runs of `baseline` alternate with runs of *now*, which is 24a79cc, as the driver and stand-ins always are.

| 3,000/s for 20 s | target | baseline | now | |
| --- | --- | --- | --- | --- |
| leader | | a2, a4, a2 | a5, a1, a4 | |
| p50 | ≤ 22 | 83, 52, 94 | 36, 39, 32 | **missed** |
| p99 | ≤ 30 | 197, 96, 294 | 67, 247, 103 | **missed** |
| p99.9 | ≤ 100 | 242, 134, 355 | 104, 311, 143 | **missed** |

Most seconds of now have a p99 of 50 to 70, and two or three slow ones made the 247 and the 103. At 100/s (one run, a4) the
figures are 21, 32 and 62, so even an idle cell misses the p99: [the journal](speed.md) counts an order's hops.
One run of 60 s at ce28215, on a slower set of machines, had 58, 319 and 459 (a5).

In each run below, of 15 s at 3,000/s, the fault strikes after 7 s and stays. The logs show a new leader at that moment.
No order failed. One that got a 429, a 503 or no answer was sent again, and is timed to its acknowledgment.

| the leader | figure | target | baseline | now | |
| --- | --- | --- | --- | --- | --- |
| falls silent and loses power | max | ≤ 1,000 | 730, 622, 711 | 516, 640, 615 | met |
| | leader | | a5, a3, a2 | a3, a5, a4 | |
| can send but not receive | max | ≤ 1,000 | 963, 1,157, 959 | 1,139, 651, 704 | **missed** once |
| | leader | | a2, a5, a3 | a4, a4, a4 | |
| has a disk of 10 operations a second | max | ≤ 1,000 | 1,293, 1,344, 1,251 | 1,167, 1,196, 1,206 | **missed** |
| | orders that got a 429 | | 0, 0, 0 | 68, 89, 40 | |
| | a 503 | | 1,477, 1,643, 1,393 | 646, 1,235, 619 | |
| | leader | | a4, a4, a4 | a4, a1, a4 | |
| the same at ce28215, on other machines | max | ≤ 1,000 | | 386, 308, 339 | met |
| | a 503, and none a 429 | | | 83, 90, 70 | |
| | leader | | | a5, a2, a2 | |

The first two faults brought no 429 or 503. The 1,139 came from a second stall, 2 s after the election, whose cause we did
not find. The slow disk went on costing after the election, until ce28215 had its replica send clients elsewhere.
That rule was narrowed in d3ecf69, and the row was not timed again.

**No needless election: met.** Three cells of each build ran side by side on five 4-core machines for 20 minutes, at 100/s
each, with up to 30 ms of jitter and 0.1% loss at every replica. No term changed in any, and no order failed. Such a
network adds about 500 ms at p50 to both builds.

### One cell of 8-core machines

The same zones, with four more 8-core machines in the third: two for shims, one for stand-ins and one for the driver. Runs
are of 10 s unless marked. **The goals of 130,000/s and a p99 of 15 are both missed.** Now holds 20,000/s at p99 ≤ 100 in
three runs of five, and kept up with 35,000/s once. `baseline` holds 12,000/s in two of three.

| build | orders/s | leader | p50 | p99 | |
| --- | --- | --- | --- | --- | --- |
| baseline | 3,000 | a5, a4, a2 | 22, 21, 22 | 28, 796 §, 27 | |
| | 6,000 | a4 | 24 | 35 | |
| | 9,000 | a1 | 30 | 49 | |
| | 12,000 | a4, a4, a2 | 31, 32, 36 | 885 §, 64, 71 | |
| | 15,000 | a1 | 139 | 338 | slowly falls behind |
| now | 3,000 | a2, a4, a3 | 18, 17, 18 | 26, 108, 23 | |
| | 10,000 | a4 | 21 | 38 | |
| | 15,000 | a1 | 24 | 69 | |
| | 20,000 | a4, a1, a4 | 24, 28, 24 | 874 §, 58, 46 | |
| | 20,000, for 60 s | a4, a1 | 22, 25 | 182 §, 73 | |
| | 25,000 | a4 | 30 | 109 | |
| | 30,000 | a3 | 50 | 659 § | |
| | 35,000 | a5 | 90 | 224 | keeps up, with no 429 |
| | 40,000 | a1 | 330 | 7,278 | serves about 34,000/s; 30% get a 429 |
| | 45,000 | a2 | 264 | 4,752 | serves about 40,000/s; 31% get a 429 |

§ A follower stopped hearing its leader for a moment, with no election, and orders had over a second added. In all but the
run at 3,000/s, 0.2 to 1.2% of them got a 429. It happens to both builds, and we did not find whether the network or the
replica is at fault. In the 60 s run, a probe on each machine saw no pause of its processor or its disk.

**The limit is the replica's one thread.** In a second run at 45,000/s, made for a profile, the loop took 8.8 s of CPU in the
leader and 9.8 in a follower, over 11 s of load. That run has no waits: we stopped its replicas with 13,083 orders unfinished.
At 40,000/s and over, a replica used at most 3.5 of its 8 cores, the driver 3.8, the stand-ins 3.1 and a shim under 0.5.

```sh
unidose load DIR --rate 3000 --duration 20s --history h.jsonl --json    # on 8 cores, with --connections 16
unidose waits DIR h.jsonl --json     # on 8 cores, once the action logs are copied to the driver's machine
unidose audit DIR --history h.jsonl
```

## Fourteen million orders, and the soak

On a 32-core machine (Intel), each build stored 14 million orders once, which take 3.2 GiB a replica. The two then took
three rounds in turn, each 40 s of the peak and then the wiping of a replica. Only the replicas' data was on the disk.

| figure | target | baseline | now (24a79cc) | |
| --- | --- | --- | --- | --- |
| the peak's p50 | ≤ 6 | 14.6, 16.4, 13.6 | 6.7, 7.5, 6.7 | **missed** |
| p99 | ≤ 12 | 27.2, 31.1, 26.5 | 12.2, 13.0, 11.4 | **missed** twice |
| largest replica, MiB | ≤ 1,024 | 1,525, 1,586, 1,568 | 809, 809, 814 | met |
| a wiped replica is back after, s | ≤ 300 | 59, 58, 59 | 57, 58, 60 | met |
| p99 meanwhile, when 3 GiB go to the disk that all five share | | 95, 195, 90 | 150, 145, 172 | no better |

```sh
flags="--rounds 3 --turns /tmp/turns --duration 40s --connections 16 --dir /dev/shm --replica-dir /tmp"
unidose-lab bench stored $flags --preload-rate 8500 --binary ./unidose-baseline &
unidose-lab bench stored $flags --preload-rate 13000    # 45 minutes, 65 GiB of memory and 40 of disk for the two
```

`unidose-lab bench soak` at ce28215, on ten cores of a busy machine: 30 minutes at 3,000/s with a minute's retention, one replica
down and one call in doubt. All 5.4 million orders were acknowledged, with 12 ms added at p50 and 60 at p99. A replica's memory
was still rising by about 1 MiB a minute at the end, which the row's tolerance passes as flat. No longer run has been made.

| mean MiB over each five minutes | 1 | 2 | 3 | 4 | 5 | 6 | limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| largest replica's memory | 353 | 386 | 404 | 406 | 415 | 419 | 1,024 |
| its disk | 155 | 175 | 175 | 175 | 175 | 176 | |
| cabinet shim's memory | 52 | 52 | 52 | 52 | 52 | 52 | 128 |

## Many cells

At f932330, on machines and zones like those above, with 6,100 uneven hospitals. Each cell has five 2-core replica
machines, and one 8-core machine for its own four shims, four stand-ins and driver. It is offered 6,500 orders/s for 15
to 20 s. Each line is one run, and the [commands](../docs/operating/cells.md) are `load --cells`, `audit --cells` and `merge`.

![Orders a second and added wait, by the number of cells](scaling.svg)

| cells | replica machines | orders/s | failed | p50 | p99 (target 50) | |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5 | 6,500 | 0 | 79 | 187 | **missed** |
| 4 | 20 | 26,000 | 0 | 65 | 156 | **missed** |
| 20 | 100 | 130,200 | 0 | 92 | 335 | **missed**; the rate is linear |
| 19, while the 20th loses its majority for 4 s | 100 | 123,600 | 0 | 75 | 263 | no worse |
| 20, and a zone's 40 machines lose power | 100 | 129,800 | 0 | 97 | 2,570 | one cell fell behind, to 7,620 |

All twenty audits were clean, over 7.7 million orders. In the run of 20, a cell's shims used about 1.5 cores together and
its stand-ins 1.6. The drivers' CPU was not recorded; on one machine a driver takes 1.6 cores at that rate. A move at
3,000/s on one machine held its hospital's orders for 0.6 s and failed none ([journal](moves.md)).

| to carry | use | basis |
| --- | --- | --- |
| 3,000/s, 140 hospitals | one cell of 2-core machines, with 2 GiB and 10 GB of disk each; two 2-core machines for shims and standbys | measured; a week's orders take 3.1 GiB, and twice that during a snapshot |
| 130,000/s | 20 such cells, and 30 cores of shims | measured, but with no room for a lost zone |
| 130,000/s with a zone down | about 33 cells at 4,000/s | estimated |

[What limits scale](scale.md) says what gave first.
