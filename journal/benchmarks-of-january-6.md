# Benchmarks as of 2027-01-06

These figures were measured on 2027-01-04. *Previous* is commit 6033e26. *Now* is the code of that evening, and the pages of single runs name each commit.

**Slow and absent things no longer slow the other orders, in all but one case. Most of the targets for capacity and cost are missed.**

- *Added wait* is an order's wait from its scheduled send, less the time that the outside systems took on its critical path. A failed
  or refused order counts as infinitely slow.
- *p50* is the median order, *p99* the slowest 1% and *p99.9* the slowest 0.1%. A *max* is over the orders that the serial rules put behind no other.
- The *peak* is 3,000 orders a second. It is the rate of every row that names no other.
- *Capacity* is the highest rate that is held with a p99 of at most 100 ms.

Every figure for unidose is from a run with TLS and fsync on, a fresh seed and a clean audit. Runs of previous and now alternated.
**Each figure here is the worst of three runs**, unless its row says otherwise. A ratio to previous compares the medians.

| Where | What it is | Single runs, and their commands |
| --- | --- | --- |
| one machine | A quiet virtual machine with 32 cores runs everything, the clients and the stand-ins too. | [On one machine](runs/one-machine.md) |
| five machines | Five 4-core virtual machines are in three zones, 2 ms apart. Their network is emulated on their own cores, and takes 2 ms within a zone too. | [When something is slow or away](runs/slow-or-away.md) |
| a small machine | An 8-core virtual machine runs everything, and emulates the zones if the row has any. | the same |
| large machines | They are like the five, with 8 cores each and several cells. | [Several cells](runs/several-cells.md) |

## What the fixes since 4d6f7d2 cost

Every other section was measured before [these fixes](README.md#the-bugs-since-4d6f7d2). On 2027-01-06, 4d6f7d2 and aba79c63 ran in turn on one 32-core
machine, three times each, with clean audits.

| `unidose-lab bench` | Figure | 4d6f7d2 | aba79c63 |
| --- | --- | --- | --- |
| `peak --duration 15s` | added p50, ms | 11.9, 14.2, 10.9 | 13.6, 15.4, 12.2 |
| | added p99, ms | 20.3, 22.2, 15.9 | 20.9, 23.9, 18.3 |
| | CPU-seconds per 1,000 orders | 2.02, 2.12, 2.01 | 2.10, 2.25, 2.08 |
| `kill-leader` | longest added wait, ms | 181, 176, 191 | 175, 189, 160 |
| | the same, for an order behind no other | 82, 95, 100 | 91, 73, 84 |
| | CPU-seconds per 1,000 orders | 1.82, 1.94, 1.78 | 2.00, 1.89, 1.84 |

So a cell still carries the peak. The median order is about 1.5 ms later, and the nodes take about 4% more processor time. Four earlier comparisons, on other machines, found this:

- With 4a0cfc73, a p50 of 11.1, 10.2, 10.6 against 10.5, 13.3, 11.5, and a p99 of 18.9, 15.7, 15.2 against 15.3, 22.6, 16.8. The nodes took 5% more processor time.
- With 3147057, a p50 of 17.4, 14.4, 14.5 against 17.5, 13.0, 13.3, and a p99 of 28.3, 23.7, 21.6 against 32.4, 18.9, 19.4. The nodes took 4% more processor time.
- With 7c24c5d, a p50 of 22.7, 12.0, 10.6 against 11.5, 10.8, 12.1, and a p99 of 105.1, 18.1, 15.5 against 30.0, 16.4, 18.7. The host starved the first runs. The nodes took 8% more processor time.
- With 0448b05, a p50 of 12.8, 12.4, 15.0 against 11.1, 11.5, 12.7, and a dead leader about 30 ms dearer (86, 94, 119 against 66, 60, 83).

On two cores, which carry less than that rate, 4d6f7d2 served `slow-storm --rate 5000` at 35 to 47%. It was [later](bugs/O11-client-hangs-up.md) served at 31 to 74%, but at 10 to 12% on a machine whose host withheld its processors.

These changed too. Each bug's file in the journal has its whole cost.

| What | Change |
| --- | --- |
| Format and protocol | The format is now 11. Disks and peers of formats 7 to 10 are refused, and the disks are left as they are. [An upgrade](../docs/operating/upgrades.md#disks-of-an-earlier-format) stops the cell and rebuilds its orders from the action logs. The cells of a region must reach each other's peer ports (R7), and compare their homes at a roll call (N209). A heartbeat says what log the leader keeps for snapshots (N198). |
| Disks | Each replica may keep 192 MiB of log for a peer that takes a snapshot, whatever the setting (N127, N198). A replica keeps up to three executables (R6), and exits if it has no room for a snapshot (D8). Its state is up to 4 MiB larger (A16), and each entry has a checksum (N72). A tenant's plain values take twice the room once it has moved back (N52). A replica exits if it may not look into `marker_dir` (N228). |
| Commands | `grow` never gives a name twice, and keeps a list of them in `keys/cell-names` (N199). `unfence` needs `--log` for every system (R1), and has the new flag `--whole-since` (N51). `export` has the new flag `--copies`, for after a restore, and its route and the trail's take `copies` (N215). `reconcile` marks its resolutions as `logged` (N57). `vouch` for a stopped replica must run as its folder's owner (R10). `doubts`, `incidents` and `reconcile` work on the cells in reach, and exit 1 if one is not (R8). `reconcile` refuses a folder that lacks a cell (N227, N243), and raises incidents for the unexplained calls of a removed cell (N240). `status` exits 1 while any order is held up (O9). `confirm-time` only chooses between times that are near (R9). `token list` says where a token differs (S8). `acts` lists moves, vouches and replays (S10). Every command prints UTC (L3). `resolve` takes a reply to a read-only call, and a doubt says if it `needs_nobody` (N211). |
| Refused at a door | An order with no date (F1). A patient's id from an authority that is not listed (F3). A FHIR search by `Patient/` where that is not the hospital's number (F4). An HL7 order of over 8 KiB (S2), or from a facility with no table if its hospital's site moves the order's id (N162). A FHIR extension that forbids or replaces the order (N121). Some doubtful texts and dates (N8, N9, N10, F10). An unprintable token or subject (S9, N1). An HTTP/1.1 connection ends with its stream (F8). A 422 for an order that is too far ahead has the `cause` `too_early` (N173). A FHIR read by the digest that stands for an id which FHIR cannot spell gets 400, and that digest has a new form (N219). The routes of doubts and incidents send the headers `Unidose-Cells` and `Unidose-Cell` (N218, N233, N243). An order whose period of under 5 minutes has ended (N222). A course, or an overdue dose, whose order takes effect later than its start (N244). An HL7 dose in mg whose only strength is another product's (N245). A bare quantity that a site has moved, beside a measure in RXE-11 (N247). |
| Refused to an operator | An `unfence` of a cell whose window, `ahead` or retention is shorter than the file's (N203). A page or a home of a move that no replica has sealed (S3, S5). A move between cells whose times differ by over 10 s (A12). An HTTP shim with too low a limit on open files (O10). A `confirm-time` that is an hour from three agreeing clocks (N80). A move of an order that is dated beyond the destination's retention (N81). A replay from logs that may lack an owed call (N51, N108, N109, N214). An `unfence` of disks that remember a move which a serving cell has forgotten: it fences that cell, and both are replayed (N209). |
| Refused to an application | A value that JSON would change (L2), also in the Go client (N201) or in the answer of a route (N202), and a call into a standard package that the test kit does not list (L11, N184). `once.Prepay` now returns an error (N60), and is told the bytes that a door keeps (N137). `once.RecordsIn` also returns the entries, and a nil record for one that has none (N232). |
| Availability | A backlog at a system gets 429 sooner (O1, O12, N99), as do over 64 orders at once for one patient (N91), and an order that would wait for over 64 others in turn, or for 42% of its deadline (N208, N230). Behind a backlog, fewer such waits are admitted, under either ordering (N253). Other hospitals wait up to about 10 s behind one flood (N61). A lost formulary reply fails its order after 30 s, or 18 s under `total`, and not 6 (C10, N216). A cell that has been in a move or been unfenced starts up to 3 s later while another of its region is down (N209). It is also fenced, though it has lost nothing, if a replica of it starts while a restored neighbour serves with no shim in reach (N209, N235). With two replicas down and a third diverged, the cell halts (L9). After a power cut of the whole cell, a hung disk can call for a vouch (D2, N73). While a replica is flooded or most are stalling, a dead leader is replaced later (T2, O5), and it takes about 0.2 s longer if only three are left (N155). While 64 of a patient's orders wait for one drug, that patient's others are admitted one at a time (N150). After an outage that has outlasted the deadline, an order may fail before its own, though not in the first half (N177, N190). An HL7 connection in enhanced mode no longer paces its sender at 32 waiting messages, so a burst for one bin can get CR (N263). A read or a waiting order gets 503 if a fence is lifted meanwhile (N257, N264). A halted cell that is full says 503, and not 429 (N255). |
| Outside systems | A register that can't be asked without a dose gets one more for each stuck probe or restart, at waits that double from 6 s (C6, A6). A system with `settle` is asked on up to 16 more connections (C14), and must repeat its reply's `ref` (A11). It may get hundreds of questions about one lane at once, and up to three times on the calls' connection if they are lost (N217). An HTTP system carries somewhat less on the same sockets (O1), and gets a new epoch at each renewal of them if it does not answer a half-close (O6). Over `mllp`, a fraction is an NM, and a value that had no form is an ED (N207). An OBX-11 of X, W or D makes a bad reply, as does an ID of N that has further parts or is not final (N231, N248). An ACK that says `PERFORMED` is proof even if it is not AA, provided that its values are final (N246, N258). |

## When all is calm

| Where | Figure | Previous | Now | Target | Result |
| --- | --- | --: | --: | --- | --- |
| one machine | p50, ms | 13.0 | 10.1 | 0.85 of previous | **missed**: 0.88 |
| | p99, ms | 105 | 14.7 | 0.85 of previous | 0.83, but 0.88 without one run of previous that stalled |
| | p99.9, ms | 156 | 19.1 | 0.4 of previous | met: 0.16 |
| | CPU-seconds per 1,000 orders | 2.37 | 1.97 | 0.75 of previous | **missed**: 0.84 |
| | memory of replicas and shims after 15 s, MiB | 1,640 | 1,063 | 1,024 | **missed** by 4% |
| five machines | p50, ms | 34 | 35 | 0.8 of previous | **missed**: 0.87 |
| | p99, ms | 75 | 62 | 0.8 of previous | **missed**: 0.73, but 0.83 in the worst runs and 0.93 in an earlier three |
| | p99.9, ms | 127 | 77 | 0.6 of previous | **missed**: 0.66 |
| a small machine, with zones | p50, p99 and p99.9, ms | 53, 80, 132 | 32, 53, 64 | 0.8, 0.8 and 0.6 of previous | met, but previous was short of processors |

Two designs were meant to shorten the wait across zones: [a lead that settles beside the shims](lead.md), and
[followers that count syncs themselves](commit-notice.md). Both need machines of one zone to be closer than those of two, and the five machines were not.

## When one thing is slow

*Times calm* is the p99 from 2 s after the fault begins, divided by the p99 before it.

| Row | What happens | Where | Figure | Previous | Now | Target | Result |
| --- | --- | --- | --- | --: | --: | --: | --- |
| `hot-bin` | 400 orders/s go to one bin | one machine | p99 of all orders, ms | 157 | 14.7 | 1.5 times calm | met: 1.0 |
| `slow-leader` | The leader runs for 20 ms in every 60 | one machine | p99, ms | 170 | 16.8 | 1.5 times calm | met: 1.1 |
| | The same, with a client that is not ours | one machine | p99, ms | 167 | 18.6 | 1.5 times calm | met: 1.1 |
| `late-leader` | The leader's packets are 20 ms late | five machines | times calm | 5.4 | 1.26 | 1.5 | met |
| | The same, with a client that is not ours | a small machine | times calm | 4.6 | 1.19 | 1.5 | met |
| `late-follower` | A follower's packets are 50 ms late | five machines | times calm | 5.0 | 1.12 | 1.5 | met |
| | The same, with a client that is not ours | a small machine | times calm | 3.5 | 1.23 | 1.5 | met |
| `lossy-follower` | A follower loses 5% of its packets | five machines | times calm | 3.0 | 1.08 | 1.5 | met |
| `silent-leader` | No packet reaches or leaves the leader | five machines | max, ms | 751 | 271 | 250 | **missed** in one run of three |
| `mute-leader` | No packet leaves the leader | a small machine | max, ms | 526 | 363 | 250 | **missed** in one run of three |
| `deaf-leader` | No packet reaches the leader | a small machine | max, ms | 748 | 214 | 250 | met, but 423 on an overloaded machine |
| `follower-returns` | A follower is back after 8 s | five machines | max, ms | 409 | 84 | | |
| `freeze-shim` | The cabinet's shim freezes, and has a standby | one machine | p99 of the worst second, ms | 1,143 | 172 | 400 | met |
| `lost-replies` | The cabinet's replies are lost for 1 s | one machine | max, ms | 1,119 | 1,165 | 1,400 | met, and no better |
| `few-lost-replies` | The same for 0.1 s | one machine | max, ms | 3,108 | 483 | 1,400 | met |
| `wiped-on-zones` | A wiped machine fetches 22 million orders, one run | large machines | times calm | not run | 1.0 | 1.5 | met |
| `jitter` | 20 minutes with 30 ms of jitter, one run | a small machine | elections, and moves of the lead | 0, 0 | 0, 1 | 0, 1 | met |

A leader that is cut off costs about 170 ms, and a split vote up to 200 more. [Two other designs](lead.md#what-real-processes-showed) did no better.

## When disks crawl, or an outside system is away

A *late* dose left the cabinet over 1 s after it could have. The rows at 23 orders/s, which is the hospitals' mean, ran on small machines, one to five times each.

| Row | What happens | Orders/s | Figure | Previous | Now | Result |
| --- | --- | --: | --- | --: | --: | --- |
| `billing-down` | Billing is down for 8 s | 6,000 | orders that fail | 24,983 | 0 | met |
| `billing-away` | Billing is down for 10 minutes, one run | 3,000 | late doses | 1,405,059 | 0 | met |
| | | | largest replica, MiB | 761 | 423 | met: under 1,024 |
| `slow-disks` | Every sync takes 1.5 s | 23 | longest time with no acknowledgment, s | 118 | 2 | met: none fails, but an order takes 11.5 s |
| `slow-zone` | The same in one zone, while a third replica is stopped | 23 | the same | 102 | 2 | the same |
| `slow-checkpoints` | The checkpoints' syncs take 1.5 s | 23 | times calm | 1,051 orders fail | 1.01 | met |
| `bad-gateway` | Billing's gateway says 502 for 15 s, with no `settle` | 23 | late doses | 341 | 0 | met: only the calls in doubt wait |
| `bad-gateway-settle` | The same for 100 s, with `settle` | 23 | normal again after, s | never | 2 | met, but 14 s once, on an overloaded machine |
| `idle-sockets` | An HTTP system closes its idle sockets | 23 | orders that need a pharmacist | 270 of 16,239 | 0 of 17,095 | met |

When all five clocks step 15 minutes forward, an HL7 order that is due is now taken. That case has no row, since a benchmark can't set the clocks.
Its test is `TestAfterAFreezeADoseIsDueIfItsSendersClockAgreesWithTheReplicas`.

## Capacity

| Where | Figure | Previous | Now | Target | Result |
| --- | --- | --: | --: | --- | --- |
| one machine | one cell, orders/s | 14,000 to 18,000 | 18,000 | 1.5 times previous | **missed**: 1.0 to 1.3 |
| | the same, with one HTTP request for each order | 14,000 to 18,000 | 16,000 | 1.2 times previous | **missed**: 0.9 to 1.1 |
| | two cells, orders/s | 18,000 | 31,000 | 2.5 times previous | **missed**: 1.7 |
| | CPU-seconds per 1,000 orders at capacity | 0.72 to 0.87 | 0.51 | half of previous | **missed**: 0.6 to 0.7 |
| five large machines | orders/s for 5 minutes, with 15 million stored, one run | under 16,000 | 18,000 | 60,000 | **missed** |
| | a machine is wiped at 9,000/s, with 21 million stored, one run | not run | back in 36 s, and no order fails | the same | met |
| fifteen large machines, 120 cores | p99 at 130,000/s, ms, one run | 335, on 200 cores | 832 | 50 | **missed** |
| | the same with a zone down | 2,570, on 200 cores | 9,680 | 100 | **missed** |

The rows for one machine leave out a first round on a busy host, in which previous held under 12,000 orders/s, and now 18,000, 13,000 and 26,000.
Their runs lasted 8 s, in steps of 2,000 orders/s or more, and previous was not tried above 18,000 on one cell.
In runs of 15 s on the five large machines, previous held 14,000 orders/s and now 20,000.
Previous's figures for 130,000/s are from f932330, with other machines and 20 cells.

**One cell is bound by its replica's one thread,** which spends about 42 µs on an order here, and leaves 18 of the 32 cores idle. No single part of that
time stands out. Streams, segments and the flat engine took 30% off the processor time in all, but only about a tenth off that thread.
On the large machines the emulated network gives first: each hop grows slower with the number of packets, while half of each machine is idle.
At 31,000 orders/s the clients take 0.12 CPU-seconds per 1,000 orders, and the stand-ins 0.11, so neither is the limit.

## Overload

These rows ran on one machine. The clients never resend a 429, and *normal* is a p99 of at most 100 ms in every later second.

| Row | What happens | Figure | Previous | Now | Target | Result |
| --- | --- | --- | --: | --: | --: | --- |
| `overload` | Twice the capacity is offered | served, % of capacity | 26 | 127 | 90 | met |
| | | normal again after, s | not in 20 | 2 | 2 | met |
| `overload-10` | Ten times is offered, though the clients could send only 6 or 7 times | served, % of capacity | did not finish | 110 | 90 | met |
| | | normal again after, s | | 15 | 2 | **missed** in two runs of three |
| `ping-flood` | One token floods 600 connections, and the cell has two cores | the others' p99, times calm | 68 | 7.0 | 2 | **missed**; 1.5 after its first 2 s |

A cell can serve more than its capacity, because capacity is limited by the wait. Previous served 99% and 103% in its other two runs of `overload`.

## Sizing

These are for machines like our large ones. Machines with a real network should do better, but we had none.

| To carry, orders/s | With a p99 of, ms | Use | Basis |
| --: | --: | --- | --- |
| 3,000 | 60 | one cell on five 4-core machines | runs of 30 s |
| 18,000 | 100 | four cells on five 8-core machines, and 2 cores for each shim | 5 minutes, with 15 million orders stored |
| 30,000 | 200 | the same | 15 s, with 15 million stored |
| 42,000 | 1,600 | the same, at its limit | 335 s |
| 60,000, with a zone down | 210 | three such regions, or 120 cores of replicas | 30 s |
| 90,000 | 230 | the same | 20 s |
| 130,000 | 830 | the same, with no room for a lost zone | 60 s |
| 130,000 | 100 | about eight such regions | an estimate |

**Give a shim four cells at most.** With four it served 40,000 orders/s on two thirds of a core. With twelve, its machine's network gave way at 45,000.
Nothing between was tried.
A replica needs 0.27 GB of disk for each million orders that its cell keeps, and as much again for a snapshot, which arrives beside the state that it replaces.
It also keeps copies of its last three executables.

## The soak

`unidose-lab bench soak --duration 90m` ran once, at 307e209, which is before the last changes to the engine and to overload. It plays the peak with a minute's retention,
one replica down and one call in doubt. No order of 16.2 million failed, and the audit was clean. The machine was overloaded with other work, and the data was in memory,
so its added waits, of 42 ms at p50 and 720 at p99, say little.

| Mean MiB over each 15 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| memory of the replica that grew most | 284 | 293 | 287 | 298 | 306 | 317 |
| memory of the one that grew least | 274 | 283 | 283 | 296 | 297 | 283 |
| a replica's disk | 154 | 168 | 169 | 170 | 170 | 170 |
| memory of the cabinet's shim | 54 | 54 | 53 | 54 | 55 | 55 |

The row's tolerance passes all of these as flat. After the first 15 minutes three replicas grew by 7 MiB at most, but **the fourth grew by 0.4 MiB a minute**,
and no profile was taken. An earlier build, ce28215, grew by about 1 MiB a minute. [Profiles of a later run](bugs/A17-memory-in-the-soak.md), 25 minutes at the peak,
found a flat live heap. Only Pebble's cache and some pools grew, in steps, and each has a limit.

## Beside Restate

[Restate](../bench/README.md) is a workflow engine. We run the same order on five of its nodes, with the best settings that we know: five cores for each node, and ten partitions.
It does not make our promise, since it runs a step again and expects the outside system to drop the copy.

| Machine | Orders/s | Restate 1.8.1: p50 and p99, ms | unidose: p50 and p99, ms |
| --- | --: | --- | --- |
| A quicker 32-core machine, measured earlier | 1,000 | 31, 44 | not run |
| | 3,000 | 73, 145 | 6, 10 (previous) |
| The one machine of this page | 1,000 | 126, 310 | 9.3, 13.7 |
| | 3,000 | did not finish in 36 s | 11.4, 17.8 |

**The first two lines are the fair ones.** On the slower machine Restate was probably short of processors. Its makers
[publish](https://github.com/restatedev/restate/releases/tag/v1.2.0) a p50 of 15 ms and a p99 of 69 for a workflow of three steps at 549 a second, and
58 and 98 at 16,844 a second. Those are for version 1.2 on three nodes, with their own workload.

## Running a row

```sh
go build ./cmd/unidose-lab
./unidose-lab bench --help                  # lists every row
./unidose-lab bench peak hot-bin --brief
```

Inside the source tree the tool builds `unidose` afresh for each run. Elsewhere it uses the `unidose` beside it, or the one that `$UNIDOSE` names.
Rows on zones need Linux and root. [The journal](bench.md) says what each fault and figure means, and keeps the
[earlier figures](earlier-benchmarks.md), among them those for a leader or a zone that is killed, which were not measured again.
