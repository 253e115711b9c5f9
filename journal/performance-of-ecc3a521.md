# The performance page of ecc3a521

This is that release's page, kept for the rows that no later build has run. [Today's](../docs/performance.md) has only current figures.

One cell carries over 24,000 orders a second, which is eight times the peak of 3,000. A slow or absent part seldom slows other orders.
**The goal of 130,000 a second on five machines, with a p99 of 50 ms, is missed,** and so are most targets for processor time.

- *Added wait* is an order's wait from its scheduled send, less the time that the outside systems took on its critical path, which is about 320 ms. A failed or refused order counts as infinitely slow.
- *p50* is the median added wait, and *p99* that of the slowest 1%. A *max* is over the orders that were behind no other.
- *Capacity* is the highest rate that is held with a p99 of at most 100 ms.

Every `bench` run had TLS and fsync on, a fresh seed and a clean audit. **Each figure is the worst of three runs**, at 3,000 orders a second, unless its row says otherwise.
The cost of [libraries 1 and 2](checks-of-library-2.md) was measured only up to 3,000 orders a second. Figures from earlier builds stand apart. The journal has [the latest runs](national-load.md), and [those at 3,000 a second](beat.md).

| Hardware | What it is |
| --- | --- |
| 32 cores | One virtual machine (AMD EPYC) runs everything, the clients and the stand-ins too. |
| 8 cores | The same on a smaller machine, which also emulates the zones if the row has any. |
| 5 × 4 cores | Five virtual machines in three zones, 2 ms apart. An 8-core machine has the shims, the stand-ins and the load. |
| 5 × 8 cores | Five larger ones run four cells. Shims, stand-ins and loads have machines of their own. |
| 15 × 8 cores | Three such regions. |

The network between machines is emulated on their own cores, and takes 2 ms within a zone too. A real one should do better.

## Running a row

```sh
go build ./cmd/unidose-lab
./unidose-lab bench --help                  # lists every row
./unidose-lab bench peak hot-bin --brief
```

In the tables, *Row* is what follows `unidose-lab bench`. On several machines, the same fault was injected under `unidose load`.

Inside the source tree the tool builds `unidose` afresh for each run. Elsewhere it uses the `unidose` beside it, or the one that `$UNIDOSE` names.
Rows on zones need Linux and root. [The journal](bench.md) says what each fault and figure means.

## What an order costs

```sh
sudo unshare --net sh -c 'ip link set lo up; ./unidose-lab bench capacity --rate 15000 --skew 1 --split'
```

The last line gives the added wait, the orders served a second, and the CPU time and packets for each order served. The nodes, the driver and the stand-ins are counted apart.
`--split` plays the trace again with profiles, to divide the nodes' time into path, engine and store. `unshare` keeps other programs' packets out of the count.
If the line shows that the host stole much CPU time, do not trust its waits.

## When all is calm

These ran on 32 cores, for 4 to 6 s each.

| Row | Figure | Measured |
| --- | --- | --: |
| `capacity --rate 3000 --skew 1` | p50 and p99, ms | 15, 25 |
| | the nodes' CPU for an order, µs | 1,546, which **misses** the target of about 1,200 |
| | memory of all replicas and shims, MiB | 795 |
| `zones` | p50 and p99, ms | 24, 33 |

## When one thing is slow or dies

These ran on 32 cores. *Times calm* is the p99 from 2 s after the fault begins, divided by the p99 before it.

| Row | What happens | Measured | Target |
| --- | --- | --- | --- |
| `slow-leader` | The leader runs for 20 ms in every 60. | 1.07 times calm | 1.5 |
| `kill-leader` | The leader is killed. | A max of 57 ms | |
| `kill-zone --duration 60s --skew 1 --cabinets 4` | Both replicas of the leader's zone are killed. | A p99.9 of 125 ms, and of 47 and 52 in the other runs. A max of 135, or 292 over all orders | 80, **missed** once, and 300 over all |
| `distant-cut-z1`, `-z2` and `-z3`, on a busy machine | The leader's distant zone is cut off with its shims. | 2.5 s over all orders. None fails. | 5 s |
| `sick-cabinets` | Of 140 cabinets, one dies, one hangs and one is slow. | The others wait 1.16 times calm, or 1.5 while the host stole 2 cores. None of theirs fails. | 1.2 |
| `cabinets-down --rate 15000 --skew 1 --duration 20s` | 1% of 6,100 cabinets die. | 1.4, 1.45 and 2.1 times calm, their return included | 1.5, **missed** once |
| `national-leader --rate 60000`, one run | One of three cells' leaders is killed. | The longest wait grows by 58 ms. Normal after 1 s. None fails. | 500 ms and 2 s, at 100,000 |
| `national-shim --rate 60000`, one run | The cabinet's shim is killed, and has a standby. | It grows by 88 ms. Normal after 5 s. None fails. | The same, **missed** |
| `big-hospital`, one run | One hospital offers 90,000 orders a second. | The others get no 429, but wait 12 times calm. | |
| `restart --duration 14s` | Each replica and shim is stopped and started in turn. | A max of 36 ms, or 200 over all orders. None is in doubt. | 100 over all, **missed** |
| `slow-zone --duration 15s` | At 23 orders a second, one zone's syncs take 1.5 s, while a third replica is stopped. | A p99 of 12.5 s. None fails. | None fails. |

## Backup and restore

The row `restore` takes a backup each minute, destroys every replica and shim a minute after the last, and restores the cell.
This is one run on 32 cores, with 14 million orders stored and SeaweedFS as the S3 server. The action logs and that server's files were in memory. No dose was doubled or forgotten.

| | Measured | Target |
| --- | --- | --- |
| The first backup | 1.7 GB, in 150 s | |
| Each later one | 21 MB | |
| The p99 with backups | 1.21 times that without, while the host stole a core | 1.1, **missed** |
| Until a new cell serves | 125 s: 52 for `restore`, and 67 to start and `unfence` | 300 |

## Capacity

These ran on 32 cores, with `--skew 1 --dir /dev/shm --replica-dir /tmp`. The host's speed wanders, so each run is shown. The last two columns leave out runs that refused orders.

| Row | p99 of each run, ms | The nodes' CPU for an order, µs | Packets an order |
| --- | --- | --: | --: |
| `capacity --rate 24000 --duration 6s` | 47, 44. A third refused orders, while the host stole 9 cores. | 273 | 1.5 |
| `capacity --rate 32000 --duration 8s` | 71, 129. A third refused orders, while the host stole 8 cores. | 227 | 1.0 |
| `national --rate 75000 --duration 40s` | 200. Another served half of that rate, while the host stole 12 cores. | 267 | 0.9 |

**One cell's capacity is between 24,000 and 32,000 orders a second.** A cell is bound by each replica's engine, which has one thread.
The row `national` has three cells, 6,100 hospitals and records that are expiring. At 75,000 a second it keeps four fifths of the machine busy.

These targets are **missed**: 54,000 a second in a cell, 130,000 on the machine, 130 µs in the nodes, and 0.5 packets an order. So is that of 55 µs for the path, which takes about half of the nodes' time.

The other ways in have one run each.

| Row | Orders/s | p99, ms |
| --- | --: | --- |
| `capacity --door fhir` | 18,000 | 59 |
| `capacity --door hl7` | 18,000 | 79 |
| `capacity --one-by-one` | 24,000 | 146, which is over the limit |

## National load

The row `national` offers 130,000 orders a second from 6,100 hospitals to three cells, while records expire. **It is not met.** These ran on 32 cores: see [the journal](national-load.md).

| Row | Result |
| --- | --- |
| `capacity --rate 75000 --cells 3 --skew 1 --hospitals 6100 --duration 4s` | A p99 of 94 and 64 ms, at 258 µs an order. A third run refused orders while the host stole 3.5 cores. |
| `national --rate 75000`, one run | It served only 35,000 a second, while the host stole 12 cores. |
| `national-leader --rate 60000 --retention 8s --duration 4s`, one run | No order failed, the longest wait grew by 40 ms, and it was normal after 1 s. |

## Overload

An overloaded cell goes on serving near its capacity, but may clear its backlog slowly. These ran on 32 cores. *Normal* is a p99 of at most 100 ms in every later second.

| Command | Result |
| --- | --- |
| `unidose load run --rate 30000`, not audited | Two runs of 35 s fell behind, and served 25,000 and 26,000 a second. One of 100 s kept up. |
| `unidose-lab bench overload-10 --rate 20000 --duration 3s` | It served 124% of that rate, or 84% while the host stole two cores. It was normal after 2 s. |
| `unidose-lab bench overload --rate 34000 --duration 3s` | It served 103% of that rate. It was normal after 6 s, which **misses** the target of 2. |
| `unidose-lab bench bursts --rate 17000 --skew 1 --hospitals 6100 --duration 3s`, two runs | Nothing got a 429, and the p99 was 175 ms. |

## The driver's and the stand-ins' own cost

In the rows on capacity, the driver takes 33 µs an order at 24,000 a second, and 24 at 66,000. The four stand-ins take 51 and 28. So neither is the limit.
Their targets at 130,000 a second are 15 and 20 µs, which no run has met. These measure them alone:

```sh
go test ./internal/lab/load -run '^$' -bench Player                # the driver, against a fake cell over TLS
go test ./internal/ops/standin -run - -bench Orders -benchtime 1x  # the four stand-ins, fed directly
```

## One engine

`unidose-lab engine PRESET` feeds one engine and its store the log of a busy cell, in simulated time. It holds every order against a serial run.
`steady` has 50,000 orders in flight and 14 million stored, while they expire. `--help` lists the other presets.

Times are processor time for one order, and the worst of three runs. [The journal](one-program.md#where-it-ended) has every run.
The rows with 14 million stored ran on a busy 32-core machine. The others ran side by side on one that did nothing else.

| `unidose-lab engine` | Stored, millions | On the loop, µs | Off it, µs | Bytes written | Memory, MiB | Restart, s |
| --- | --: | --: | --: | --: | --: | --: |
| `steady` | 14 | 18.5 | 4.8 | 381 | 789 | 1.1 |
| `long-ids`, one run | 14 | 20.5 | 6.1 | 528 | 800 | 1.7 |
| `small` | 2 | 21.7 | 4.1 | 427 | 759 | 1.2 |
| `small long-ids` | 2 | 21.3 | 4.5 | 567 | 817 | 1.1 |
| `steady --in-flight 10000 --stored 1300000` | 1.3 | 21.9 | 4.0 | 338 | 496 | 1.1 |
| `long-charts`, at that size | 1.3 | 25.1 | 34.6 | 389 | 630 | 1.1 |
| `cold`, at that size | 1.3 | 22.3 | 6.1 | 339 | 482 | 1.2 |

All **miss** the targets of 10 µs on the loop and 3 off it. Long ids miss that of 400 bytes, and so does a short run in which a segment is sealed.
Off the loop, long charts cost what they do because one order in a hundred is followed by a read of its whole chart.

`go test -v -run '^$' -bench . ./examples/payments` measures that application in the same way. A payment takes 32 µs on the loop, and 12 off it.

Doses and old records are read beside the loop, so a slow read of one seldom holds up another order. [A few reads](reading-ahead.md#what-still-reads-on-the-loop) still can.

## Measuring a run too large for one machine

On the machine that has a region's action logs:

```sh
unidose load run --hospitals 6100 --cells a,b --rate 13000 --history east.jsonl --json > east.json
unidose audit run --cells a,b --history east.jsonl
unidose merge east.json west.json                # anywhere
```

Give `init` the same `--hospitals` and `--skew`. `unidose waits run FILE...` makes the report afterwards, from any number of
histories. An audit needs the histories of all of a region's drivers, timed by one clock. It reads large files a few hospitals at a time.

## Not measured on this build

**Every figure from here on is from an earlier build,** most with another store, shim and path for orders. Take them as a guide, and measure on your own machines.

### Other slow or dead parts

Every row here met the target of 1.5 times calm. `--plain` uses an ordinary HTTP client in place of ours.

| Row | What happens | Hardware | Times calm |
| --- | --- | --- | --: |
| `hot-bin --duration 8s` | 400 orders a second go to one bin. | 32 cores | 1.0 |
| `slow-leader --duration 7s --plain` | The leader runs for 20 ms in every 60. | 32 cores | 1.1 |
| `late-leader` | The leader's packets are 20 ms late. | 5 × 4 cores | 1.26 |
| `late-leader --plain` | | 8 cores | 1.19 |
| `late-follower` | A follower's packets are 50 ms late. | 5 × 4 cores | 1.12 |
| `late-follower --plain` | | 8 cores | 1.23 |
| `lossy-follower` | A follower loses 5% of its packets. | 5 × 4 cores | 1.08 |
| `wiped-on-zones`, one run | A wiped machine fetches 22 million orders. | 5 × 8 cores | 1.0 |

| Row | What happens | Hardware | Max, ms | Target |
| --- | --- | --- | --: | --- |
| `silent-leader` | No packet reaches or leaves the leader. | 5 × 4 cores | 271 | 250, **missed** |
| `mute-leader` | No packet leaves the leader. | 8 cores | 363 | 250, **missed** |
| `deaf-leader` | No packet reaches the leader. | 8 cores | 214, or 423 on an overloaded machine | 250 |
| `follower-returns` | A follower is back after 8 s. | 5 × 4 cores | 84 | |
| `lost-replies` | The cabinet's replies are lost for 1 s. | 32 cores | 1,165 | 1,400 |
| `few-lost-replies` | The same for 0.1 s. | 32 cores | 483 | 1,400 |

- A leader that is cut off usually costs about 170 ms, and a split vote up to 200 more.
- In `freeze-shim` on 32 cores, the cabinet's shim freezes and its standby takes over. The worst second has a p99 of 172 ms, against a target of 400.
- In one run of `jitter` on 8 cores, 20 minutes with 30 ms of jitter caused no election, and one move of the lead.

In `ping-flood --warm-up 2s --duration 6s`, one token floods 600 connections while the nodes are held to two cores. The other orders' p99 is 7.0 times calm, which **misses** the target of 2. After the first 2 s it is 1.5.

### When disks crawl, or an outside system is away

A *late* dose left the cabinet over 1 s after it could have. The rows at 23 orders a second, which is the hospitals' mean, ran one to five times each on 8 cores.

| Row | What happens | Orders/s | Result |
| --- | --- | --: | --- |
| `billing-down`, on 32 cores | Billing is down for 8 s. | 6,000 | No order fails. |
| `billing-away`, one run | Billing is down for 10 minutes. | 3,000 | No dose is late. The largest replica takes 423 MiB. |
| `slow-disks` | Every sync takes 1.5 s. | 23 | None fails. An order takes 11.5 s, and acknowledgments pause for 2 s at most. |
| `slow-checkpoints` | The checkpoints' syncs take 1.5 s. | 23 | 1.01 times calm. |
| `bad-gateway` | Billing's gateway says 502 for 15 s, with no `settle`. | 23 | No dose is late. |
| `bad-gateway-settle` | The same for 100 s, with `settle`. | 23 | Normal again after 2 s, or 14 s on an overloaded machine. |
| `idle-sockets` | An HTTP system closes its idle sockets. | 23 | None of 17,095 orders needs a pharmacist. |

### Sizing

Each line but the first and the last is one run of `unidose load`.

| Orders/s | p99, ms | Hardware | Basis |
| --: | --: | --- | --- |
| 3,000 | 62 | 5 × 4 cores | 30 s |
| 18,000 | 100 | 5 × 8 cores, and 2 cores for each shim | 5 minutes, with 15 million orders stored |
| 30,000 | 200 | the same | 15 s, with 15 million stored |
| 42,000 | 1,600 | the same, at its limit | 335 s |
| 60,000, with a zone down | 210 | 15 × 8 cores | 30 s |
| 90,000 | 230 | the same | 20 s |
| 130,000 | 832 | the same | 60 s |
| 130,000, with a zone down | 9,680 | the same | 30 s |
| 130,000 | 100 | about 40 × 8 cores | an estimate |

Three targets are **missed**: a capacity of 60,000 on five machines, a p99 of 50 ms at 130,000, and one of 100 ms with a zone down.
The emulated network gives way first, while half of each machine is idle.

- **Give a shim four cells at most.** With four it served 40,000 orders a second on two thirds of a core. With twelve, its machine's network gave way at 45,000. Nothing between was tried.
- **A replica needs 0.35 GB of disk and 7 MB of memory for each million orders** that its cell keeps, 0.12 GB more for their events, and 1 GiB to spare. It also keeps copies of its last three executables.
- A machine that was wiped at 9,000 orders a second, with 21 million stored, was back in 36 s, and no order failed.

### Moves

At the peak, `unidose move` held a hospital's new orders for about 0.6 s. That is from three moves on one overloaded machine, and has no benchmark row.
A move copies about 11,000 records a second, however many the cell has. With 3.4 million stored, `export` took 14 s, and `reconcile` of the newest seventh took 6 s.
Those are single runs on an idle cell, on a machine that was busy with other work.

### The soak

`soak --duration 90m` plays the peak with a minute's retention, one replica down and one call in doubt. In its one run, no order of 16.2 million failed.
The machine was shared with other work and the data was in memory, so the run shows growth and not waits.

| Mean MiB over each 15 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| Memory of the replica that grew most | 284 | 293 | 287 | 298 | 306 | 317 |
| Memory of the one that grew least | 274 | 283 | 283 | 296 | 297 | 283 |
| A replica's disk | 154 | 168 | 169 | 170 | 170 | 170 |
| Memory of the cabinet's shim | 54 | 54 | 53 | 54 | 55 | 55 |

One replica grew by 0.4 MiB a minute. Profiles of a 25-minute run found a flat live heap. Only Pebble's cache and some pools grew, and each has a limit.

### Beside Restate

Restate is a workflow engine. `bench/run --rate RATE` plays the same orders on five nodes of Restate 1.8.1, with the best settings that we know.
It does not make our promise, since it runs a step again and expects the outside system to drop the copy.

| Hardware | Orders/s | Restate: p50 and p99, ms | unidose in the same runs |
| --- | --: | --- | --- |
| A quicker 32-core machine | 1,000 | 31, 44 | not run |
| | 3,000 | 73, 145 | 6, 10 |
| 32 cores | 1,000 | 126, 310 | 9.3, 13.7 |
| | 3,000 | did not finish in 36 s | 11.4, 17.8 |

**The first two lines are the fair ones.** On the slower machine Restate was probably short of processors. Its makers
[publish](https://github.com/restatedev/restate/releases/tag/v1.2.0) a p50 of 15 ms and a p99 of 69 for a workflow of three steps at 549 a second, and
58 and 98 at 16,844 a second. Those are for version 1.2 on three nodes, with their own workload.
