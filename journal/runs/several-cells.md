# Several cells on five machines, and 130,000 orders/s

These are the single runs behind [the benchmarks](../benchmarks-of-january-6.md). *Now* is 2444eef on the five machines and aaebbd4 on the fifteen. *Previous* is 6033e26. The driver, stand-ins and audit are always
*now*'s. Waits are added waits in ms, with TLS and fsync on, the Go client on streams and `--skew 0.5`. Each line is one run, and
its audit was clean, with no order failed. CPU is in cores, summed over the processes. The seeds are at the end.

**The machines** are virtual (AMD EPYC), in three zones with round trips set to 2 ms. Two things about them bound every figure here.

- **Their network runs in user space**, on the machines' own cores, and charges for each packet. It takes 1 to 1.4 cores of a busy machine.
  Under load, TCP measured round trips of 3 to 10 ms between replicas. Four cells add a p50 of 37 ms even at 3,000/s.
- **Their cores are slow.** A profile gives a replica's loop 50 µs an order, on a leader and on a follower, of which applying is 33 to 41.
  On the 32-core machine the previous build took 33 and 20.

## Five 8-core machines

Five replica machines in zones of 2, 2 and 1 run four cells, for 140 hospitals. Each of the four shims and each of the four stand-ins has a
4-core machine, in the zones 1, 2, 3 and 1. Each cell's driver has an 8-core machine.

**The target of 60,000/s is missed. The capacity for 5 minutes is 18,000/s**, with a p99 of 99 ms. The cells serve at most about 42,000/s.

| build | stored at the start, millions | orders/s | s | p50 | p99 | p99.9 | met a 429 | replicas' CPU | shims' | stand-ins' | drivers' | busiest replica machine, of 8 cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| now | 0 | 42,000 | 335 | 203 | 1,570 | 4,150 | 2.4% | | | | | |
| now | 14.0 | 15,000 | 15 | 50 | 69 | 107 | 0 | 14.2 | 1.8 | 3.2 | 2.6 | 4.6 |
| now | 14.3 | 20,000 | 15 | 64 | 98 | 120 | 0 | 15.1 | 1.9 | 3.4 | 3.4 | 4.6 |
| now | 14.6 | 25,000 | 15 | 76 | 124 | 153 | 0 | 16.4 | 1.9 | 3.6 | 3.6 | 4.7 |
| now | 14.9 | 30,000 | 15 | 95 | 201 | 251 | 0 | 17.5 | 1.9 | 3.9 | 4.1 | 4.9 |
| **now** | **15.4** | **18,000** | **300** | **59** | **99** | **138** | 0 | 15.4 | 1.8 | 3.4 | 3.4 | 4.4 |
| now | 22.2 | 60,000 | 20 | 826 | 26,300 | 29,600 | 44% | 23.3 | 1.8 | 3.8 | 9.4 | 6.3 |
| previous | 0 | 28,000 | 502 | 94 | 592 | 1,350 | 0.1% | | | | | |
| previous | 14.0 | 6,000 | 15 | 41 | 56 | 134 | 0 | 13.6 | 1.6 | 2.5 | 2.5 | 4.3 |
| previous | 14.1 | 10,000 | 15 | 49 | 86 | 147 | 0 | 15.3 | 1.6 | 3.0 | 3.5 | 4.6 |
| previous | 14.3 | 14,000 | 15 | 50 | 72 | 153 | 0 | 17.0 | 1.8 | 3.3 | 4.3 | 4.9 |
| previous | 14.5 | 18,000 | 15 | 63 | 112 | 173 | 0 | 18.0 | 1.8 | 3.5 | 4.8 | 5.2 |
| **previous** | **14.8** | **16,000** | **300** | **54** | **125** | **200** | 0 | 17.6 | 1.7 | 3.4 | 4.7 | 4.8 |

Previous missed a p99 of 100 ms for 5 minutes at 16,000/s, and no lower rate was tried for so long. In short runs it held 14,000/s and not 18,000, and now held 20,000 and not 25,000.
So the gain here is about 1.1 to 1.8 times. At 18,000/s now's replicas use 14% less CPU. Previous's largest replica had 686 MiB, and it used 1.21 CPU-seconds per 1,000 orders at 16,000/s.
The builds ran in turn on the same machines: now and previous with an empty store, and then each with a full one.

In its run of 5 minutes, now used 0.96 CPU-seconds per 1,000 orders in replicas and shims, and its largest replica had 390 MiB. The lead moved
four times, and one second in seven had a p99 over 100 ms, so there is no margin. A probe beside the run saw 55 stalls of a link, of up to 57 ms, two of a
processor, and none of a disk. The nodes logged 400 turns of a loop that took 25 to 83 ms. The wait of 604 of its 5.4 million orders is overstated, because the logs were
cut just after their first replies. Offered 60,000/s, the cell that we looked at served about 9,400/s, or a quarter of 38,000.

With a store that was empty, or held under a million orders, for 12 s:

| build | cells | orders/s | p50 | p99 | replicas' CPU | drivers' CPU | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| now | 4 | 3,000 | 37 | 55 | 9.7 | 1.3 | |
| now | 4 | 10,000 | 41 | 66 | 11.4 | 2.2 | |
| now | 4 | 30,000 | 76 | 154 | 15.4 | 4.1 | |
| now | 4 | 30,000 | 70 | 162 | 16.5 | 4.1 | profiled; after a restart, all four led on one machine |
| now | 4 | 40,000 | 95 | 272 | 16.8 | 4.9 | the same |
| now | 2 | 20,000 | 54 | 97 | 10.6 | 2.5 | profiled |
| now | 2 | 30,000 | 132 | 245 | 12.0 | 3.0 | profiled |
| now | 2 | 40,000 | 391 | 2,380 | 13.8 | 4.1 | profiled; 14% met a 429 |
| previous | 4 | 10,000 | 44 | 144 | 12.5 | 3.5 | three cells had a p50 near 42, and one near 105 |
| previous | 4 | 20,000 | 61 | 242 | 16.1 | 5.4 | the same cell was slow |
| previous | 4 | 30,000 | 88 | 573 | 18.7 | 6.9 | the same cell was slow |
| 6e83c4f, for 15 s | 4 | 10,000, 40,000, 60,000, 80,000 | 54, 207, 923, 966 | 88, 551, 14,200, 19,300 | | | before the one way to refuse |

During these, every machine's stall probe wrote to three of the replica machines, which added about 1,600 packets a second to each. Previous's slow cell
led on a machine that it had to itself, so that machine may be the cause, and not the build. Earlier machines gave previous a p99 of 111 to 207 at 30,000/s.
Eight cells were started too, but that run was cut short before its audit, so it has no figure.

**What gives first** is the time of each hop, and not the cores: at capacity nearly half of each replica machine is idle, and a loop is about a quarter busy. An order
crosses the network some twenty times, and each crossing grows with the packets. Two cells and four have about the same capacity, since more cells
send more packets. The most that is served is set by the loops: two cells fail to keep up with 20,000/s each, which is 50 µs an order.

**The leaders don't stay spread.** They start on four machines. Under load the lead moves (about 25 times in the first 5 minutes at 42,000/s), a preferred replica that
lost it then rests for 5 minutes, and all cells choose the same well-placed machine. Three or four leaders on one machine were common. We could not show that it cost anything.

## A wiped machine

All four replicas of one machine are killed, and their data is deleted. Each then fetches 1.3 to 1.4 GiB. **Both targets are met.**

| orders/s | stored, millions | the machine | ready again after, s | failed, or met a 429 or 503 | p99 of the whole run | a second's p99 while they fetch: median and worst | in the run's other seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9,000, half of capacity, for 120 s | 21 | led two cells | 22, 27, 28, 36 | 0 | 118 | 77 and 167 | 59 and 212, the worst as the leaders died |
| 3,000, for 40 s | 22 | was not wiped | | 0 | 53 | | 48 and 62 |
| 3,000, for 80 s | 22 | led none | 27, 28, 34, 36 | 0 | 54 | 50 and 80 | 46 and 114 |

At 3,000/s the p99 is 1.0 times calm, against a target of 1.5, but calm is high here, and could hide a few ms. The orders are shared between four cells, so one replica
fetched 5.5 million, and the machine 22 million. Half of the *target* capacity, 30,000/s, was not tried. Previous was not wiped.

## 130,000 orders/s on 120 replica cores

Three regions, each like the five machines above, with four cells that share four shims and their standbys, for 6,100 hospitals and an empty store.
Each region has four 3-core machines for shims and four for stand-ins. Six 6-core machines run the twelve drivers.

**The rate is carried, but both targets for the wait are missed**, and no rate that we tried had a p99 of 50 ms. The p99 is under 100 at 30,000/s, and over it at 60,000.

| orders/s | s | | p50 | p99 | met a 429 | replicas' CPU, of 120 cores | shims' | stand-ins' | drivers' |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 20 | † | 54 | 91 | 0 | 33.6 | 5.8 | 8.2 | 5.6 |
| 60,000 | 20 | † | 79 | 156 | 0 | 43.6 | 6.3 | 10.0 | 8.8 |
| 75,000 | 20 | † | 87 | 162 | 0 | 45.9 | 6.5 | 10.4 | 9.9 |
| 90,000 | 20 | | 102 | 224 | 0 | 48.9 | 6.7 | 10.9 | 10.9 |
| **130,000** | 60 | target 50 | 203 | **832** | 0.7% | 57.2 | 7.1 | 11.7 | 12.7 |
| 60,000 | 30 | a zone is killed after 12 s | 80 | 207 | 0 | | | 9.5 | 8.0 |
| **130,000** | 30 | the same; target 100 | 434 | **9,680** | 15% | | | 11.3 | 14.6 |

† The stall probes added about 4,500 packets a second to three machines of the first region.

The audits cover 18.6 million orders. The zone had two of each cell's replicas and two of each region's four shim machines. Its processes got SIGKILL, so peers saw resets, which is kinder
than a loss of power. The last run began 27 s after that zone had been restarted, and was slow before the kill too. At 130,000/s the probes saw 7 stalls, of up to 46 ms, while the replicas
logged 5,844 long turns of a loop, of up to 240 ms. So there the loops give first, at 10,800 orders/s a cell, though no machine used more than 5.3 of its 8 cores.
The earlier 20 cells on 200 cores had a p99 of 335, and 2,570 with a zone down: this uses 40% fewer cores, and waits longer.

## How many cells one shim can serve

| cells on one shim | orders/s | p50 | p99 | the busiest shim's CPU | its machine's, with the network |
| --- | --- | --- | --- | --- | --- |
| 2 | 20,000 | 54 | 97 | 0.47 | 1.5 of 4 |
| 4 | 20,000 | 64 | 98 | 0.52 | 1.6 of 4 |
| 4 | 40,000 | 95 | 272 | 0.66 | 1.7 of 4 |
| 12, with standbys | 20,000 | 92 | 213 | 0.37 | 2.2 of 3 |
| 12, with standbys | 35,000 | 157 | 447 | 0.41 | 2.2 of 3 |
| 12, with standbys | 45,000 | 5,100 | 13,600 | 0.79 | 2.3 of 3 |

The twelve cells were on the fifteen machines, for 15 s a run. **Give a shim four cells at most.** It is not the shim's thread that gives, since no shim used a whole core. It is probably its machine's
network, to which sixty replicas send votes. That machine ran the cabinet's shim and two standbys, and by its CPU the formulary's standby had taken most of the cells. Eight cells then
waited 8 to 9 s at p50, and the other four 76 to 90 ms. Only 154 orders met a 429, because **the controller does not see a queue that stands behind the log, at a shim.**
Five to eleven cells were not measured. An earlier try with twelve, at 60,000 and 90,000/s, fell behind too, and served less at the higher rate. It was stopped
with orders under way, so it has no clean audit and no figure.

## Sizing, on machines like these

| to carry | with a p99 of | use | basis |
| --- | --- | --- | --- |
| 18,000/s | 100 ms | five 8-core machines with four cells, and 2 cores for each shim | 5 minutes, 15 million orders stored |
| 20,000/s | 100 ms | the same with two cells, which leaves over half of each machine idle | 12 s, empty |
| 30,000/s | 200 ms | five 8-core machines with four cells | 15 s, 15 million stored |
| 42,000/s | 1,600 ms | the same, at its limit | 335 s, from empty to 14 million |
| 90,000/s | 230 ms | three such regions, 120 replica cores | 20 s, empty |
| 130,000/s | 830 ms | the same, with no room for a lost zone | 60 s, empty |
| 60,000/s with a zone down | 210 ms | the same | 30 s, empty |
| 130,000/s | 100 ms | about eight such regions, 320 replica cores | estimated |

A replica needs 1.3 cores and 650 MiB in an overload, and 0.27 GB of disk for each million of its cell's orders. `init` makes a cell for each 15,000 orders/s.
On these machines that is more than a cell of four can serve, which is about 10,000.

## Commands

```sh
unidose init run --hosts hosts.toml --hospitals 140 --skew 0.5   # cells = 4. The large run: 6100 hospitals, three regions, --standby
# In unidose.toml, give each shim and each stand-in its own host, and set stock = 1000000000. Then, on each host:
unidose replica run a1                                           # and so on for each of its nodes, shims and stand-ins
# On each cell's driver, with that cell's share of the rate:
unidose load run --cells a --rate 4500 --duration 300s --hospitals 140 --skew 0.5 --id-prefix hold-a --seed SEED --history hold.jsonl
# Copy the cell's lines of each action log to its driver, and there:
unidose waits run hold.jsonl --cells a --json > a.json
unidose audit run --cells a --search-limit 5m --history *.jsonl
unidose merge a.json b.json c.json d.json
```

## Seeds

One for each cell, in order.

| run | seeds |
| --- | --- |
| 6e83c4f, empty: 10,000/s | 2687615981 3805616643 4110787748 4130611865 |
| 6e83c4f, empty: 40,000/s | 706447356 3787920518 3493815283 2862202605 |
| 6e83c4f, empty: 60,000/s | 407846588 2998304052 2911385535 4261110191 |
| 6e83c4f, empty: 80,000/s | 3148481438 24346721 1917808178 4177894868 |
| now, empty, 4 cells: 3,000/s | 2770494465 3891684004 2055641875 3838254440 |
| now, empty, 4 cells: 10,000/s | 3669178857 236248127 1922573621 2849068455 |
| now, empty, 4 cells: 30,000/s | 2392127300 3495021007 1946908965 2981245394 |
| now, empty, 4 cells: 30,000/s, profiled | 564404036 1923554143 2896942453 3407599897 |
| now, empty, 4 cells: 40,000/s, profiled | 1285945570 3996408198 1247770210 2409628993 |
| now, empty, 2 cells: 20,000/s | 428062821 1154881287 |
| now, empty, 2 cells: 30,000/s | 2978189035 1175264837 |
| now, empty, 2 cells: 40,000/s | 3329479419 3096055953 |
| previous, empty: 10,000/s | 792941012 1776714493 1902736023 3046935726 |
| previous, empty: 20,000/s | 3065420533 3668997332 2954352699 2969645586 |
| previous, empty: 30,000/s | 4046441475 3586253042 2441033828 2133414388 |
| now, stored: filling the store | 2028200911 4134370276 790385461 3129467203 |
| now, stored: 15,000/s | 3945713667 4271571313 3348750976 152300235 |
| now, stored: 20,000/s | 3833350978 4162706535 1059474435 3041648003 |
| now, stored: 25,000/s | 4036538672 1334566784 139368078 2372414795 |
| now, stored: 30,000/s | 2622884854 2214459019 2378968203 439061789 |
| now, stored: 18,000/s, 5 minutes | 849885588 1908386841 969735606 2785605902 |
| now, stored: 9,000/s, wiped | 2575475773 2004864741 4288116299 3117769541 |
| now, stored: 3,000/s, calm | 3879375629 3253563526 2771570134 3956672869 |
| now, stored: 3,000/s, wiped | 420507601 1642763435 798499463 727022684 |
| now, stored: 60,000/s | 2180091018 4244367920 3952117091 1122118320 |
| previous, stored: filling the store | 1046398166 3507521932 2705369614 235533584 |
| previous, stored: 6,000/s | 3343795505 2411514081 3569878054 3392953081 |
| previous, stored: 10,000/s | 2897015202 3208884851 2631110706 2332105416 |
| previous, stored: 14,000/s | 1970045849 470764127 1604184284 747499600 |
| previous, stored: 18,000/s | 3774782411 2642059949 4261660089 128235928 |
| previous, stored: 16,000/s, 5 minutes | 2424857105 1169391911 393339784 2461518411 |
| three regions: 30,000/s | 1144543368 2452872648 1759006486 114357878 452125140 4094911543 922556186 3909945965 2691774759 2187809597 1840643305 3659526734 |
| three regions: 60,000/s | 2681243786 164984764 366919716 3670827812 1982297401 2227952793 2207853631 3073422377 373441385 804607662 236197638 2392266103 |
| three regions: 75,000/s | 3410928388 589572257 4191135424 751914670 2429700683 2531226440 818236603 1740594366 2877838512 3961662590 3988945187 364738813 |
| three regions: 90,000/s | 3037288609 213490862 3925516030 4235356187 2257020259 703437415 562344662 658905940 259677152 1684818548 2399174549 2514340066 |
| three regions: 130,000/s | 2557144589 3685935016 2652336686 3754377546 1449270813 1074536631 2854355171 114228688 2794461410 2776458377 2846412413 1111105809 |
| three regions: 60,000/s, zone killed | 2226619030 3568963731 532765954 3789909615 1116161037 2354510853 2217818952 560358555 3911763475 1942259623 3675222481 171059065 |
| three regions: 130,000/s, zone killed | 22156231 2906617442 2396674498 2497596113 1817812082 3992453644 2526446886 1847282504 3735335869 1205370187 1763844072 4179861179 |
| twelve cells on one shim: 20,000/s | 645423975 380587828 2665763763 928294587 2472048806 3642103708 3751087780 895437835 2201816269 64765455 1700007248 1755283728 |
| twelve cells on one shim: 35,000/s | 1325781897 2109927006 1925305062 2914970577 648246359 754362966 4082689681 1864859888 3651424772 1275380094 2520578137 624077969 |
| twelve cells on one shim: 45,000/s | 1070643884 3017304672 3889529207 1387720795 3205267454 2493787608 140166928 4256510648 694563672 2383217476 1051313062 2737675314 |
