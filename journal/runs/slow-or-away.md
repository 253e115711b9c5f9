# When something is slow or away

These are the single runs behind [the benchmarks](../benchmarks-of-january-6.md). Every figure in ms is *added wait*: an order's wait, less the time that the outside systems took. The rate is 3,000 orders/s unless a row says 23.
A maximum is over the orders that were behind no other in a lane. Every run had a fresh seed and a clean audit.

| Build | What it is |
| --- | --- |
| previous | 6033e26, with the new rows added to its lab |
| 6e83c4f | before the changes for overload, and those of X and Y |
| build X | aaebbd4, but for the other changes that were merged just before it. It has the changes for overload, and a new leader is no longer excused for being slow. |
| build Y | aaebbd4 with the change of c283cd2: a follower that returns is sent its backlog a little at a time |
| trial A | build Y with a least timeout of 80 ms for a silent leader, and not 120. Not kept. |
| trial B | c283cd2 with that timeout, and followers that make way for the first candidate. Not kept. |

## Five machines in three zones

Each replica had a 4-core virtual machine (AMD EPYC), and the round trip between zones was 2 ms. An 8-core machine in the third zone had the shims, the stand-ins and
`unidose load DIR --rate 3000 --duration 30s --seed SEED`. Each build used its own client. The first 3 s are left out.

**The network had a least round trip of about 2 ms, inside a zone too.** So a leader gains little here by sitting beside the shims, and the lead often
stayed where it was first elected. The tunnels between the machines also used their processors. Speeds differ between machines by up to a factor of two, and change
by the minute, so compare a run with its neighbours.

### Calm

| Build | Seed | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --: | --: | --: |
| previous | 104072402 | 29.8 | 42 | 117 |
| build X | 104507947 | 28.5 | 54 | 65 |
| previous | 104943492 | 30.1 | 44 | 100 |
| build X | 105379037 | 28.2 | 39 | 48 |
| previous | 105814582 | 28.8 | 41 | 95 |
| build X | 106250127 | 27.4 | 36 | 45 |
| previous | 111912212 | 34.4 | 59 | 112 |
| build Y | 112347757 | 29.1 | 38 | 45 |
| trial A | 112783302 | 33.0 | 46 | 58 |
| previous | 113218847 | 33.7 | 55 | 101 |
| build Y | 113654392 | 29.3 | 43 | 74 |
| trial A | 114089937 | 27.6 | 37 | 43 |
| previous | 114525482 | 30.5 | 75 | 127 |
| build Y | 114961027 | 34.6 | 62 | 77 |
| trial A | 115396572 | 32.4 | 47 | 56 |

### With a fault

The fault struck one fixed machine 10 or 11 s into the run. Late or lost packets lasted 13 s, and a cut 8 s. The lead was not always where we meant it to be, so the table
says what was struck. A *silent* machine neither sends nor receives, a *mute* one does not send, and a *deaf* one does not receive. The *return* is the 6 to 8 s after a cut ended.
The cut of a silent or deaf machine reached the others up to 0.2 s apart, which may lengthen those maxima. The last runs of build Y, those whose seeds are above 116000000, followed each other with no run of previous between them.

| Fault | Build | Seed | It struck | Calm p99, ms | p99 from 2 s on, ms | Times calm | Max, ms | Max at the return, ms |
| --- | --- | --- | --- | --: | --: | --: | --: | --: |
| 20 ms late | previous | 104024888 | the leader | 55 | 234 | 4.28 | 267 |  |
| 20 ms late | build X | 104460433 | the leader | 47 | 59 | 1.26 | 248 |  |
| 20 ms late | previous | 104895978 | the leader | 54 | 225 | 4.18 | 235 |  |
| 20 ms late | build X | 105331523 | a follower | 34 | 36 | 1.05 | 46 |  |
| 20 ms late | previous | 105767068 | the leader | 42 | 227 | 5.39 | 242 |  |
| 20 ms late | build X | 106202613 | a follower | 45 | 47 | 1.05 | 59 |  |
| 20 ms late | previous | 111864698 | the leader | 64 | 241 | 3.77 | 273 |  |
| 20 ms late | build Y | 112300243 | the leader | 59 | 42 | 0.71 | 236 |  |
| 20 ms late | previous | 112735788 | the leader | 63 | 233 | 3.68 | 251 |  |
| 20 ms late | build Y | 113171333 | a follower | 52 | 53 | 1.03 | 66 |  |
| 20 ms late | previous | 113606878 | the leader | 58 | 234 | 3.99 | 252 |  |
| 20 ms late | build Y | 114042423 | the leader | 54 | 47 | 0.87 | 255 |  |
| 20 ms late | build Y | 116552746 | a follower | 66 | 54 | 0.83 | 67 |  |
| 20 ms late | build Y | 116988291 | the leader | 44 | 40 | 0.92 | 309 |  |
| 20 ms late | build Y | 117423836 | a follower | 206 | 33 | 0.16 | 251 |  |
| 50 ms late | previous | 104040726 | a follower | 32 | 159 | 5.04 | 313 |  |
| 50 ms late | build X | 104476271 | a follower | 29 | 33 | 1.12 | 45 |  |
| 50 ms late | previous | 104911816 | a follower | 37 | 159 | 4.24 | 317 |  |
| 50 ms late | build X | 105347361 | a follower | 38 | 38 | 1.00 | 52 |  |
| 50 ms late | previous | 105782906 | a follower | 56 | 169 | 2.99 | 240 |  |
| 50 ms late | build X | 106218451 | the leader | 41 | 37 | 0.89 | 706 |  |
| 50 ms late | previous | 111880536 | a follower | 51 | 170 | 3.34 | 305 |  |
| 50 ms late | build Y | 112316081 | a follower | 44 | 45 | 1.01 | 63 |  |
| 50 ms late | previous | 112751626 | a follower | 56 | 160 | 2.87 | 247 |  |
| 50 ms late | build Y | 113187171 | a follower | 46 | 42 | 0.93 | 58 |  |
| 50 ms late | previous | 113622716 | a follower | 62 | 176 | 2.85 | 257 |  |
| 50 ms late | build Y | 114058261 | a follower | 46 | 50 | 1.07 | 66 |  |
| 5% lost | previous | 104056564 | a follower | 47 | 53 | 1.12 | 392 |  |
| 5% lost | build X | 104492109 | a follower | 38 | 37 | 0.98 | 47 |  |
| 5% lost | previous | 104927654 | a follower | 54 | 121 | 2.22 | 262 |  |
| 5% lost | build X | 105363199 | a follower | 36 | 39 | 1.08 | 49 |  |
| 5% lost | previous | 105798744 | a follower | 66 | 197 | 2.99 | 401 |  |
| 5% lost | build X | 106234289 | a follower | 48 | 52 | 1.08 | 62 |  |
| silent | previous | 104009050 | the leader | 48 | 51 | 1.06 | 751 | 409 |
| silent | build X | 104444595 | a follower | 48 | 62 | 1.31 | 81 | 648 |
| silent | previous | 104880140 | the leader | 49 | 53 | 1.08 | 516 | 324 |
| silent | build X | 105315685 | a follower | 37 | 36 | 0.99 | 44 | 384 |
| silent | previous | 105751230 | the leader | 41 | 46 | 1.12 | 603 | 222 |
| silent | build X | 106186775 | a follower | 47 | 49 | 1.05 | 64 | 119 |
| silent | previous | 111848860 | the leader | 63 | 50 | 0.81 | 534 | 260 |
| silent | build Y | 112284405 | the leader | 44 | 36 | 0.82 | 231 | 52 |
| silent | trial A | 112719950 | a follower | 54 | 51 | 0.95 | 66 | 59 |
| silent | previous | 113155495 | the leader | 51 | 51 | 1.00 | 597 | 257 |
| silent | build Y | 113591040 | a follower | 41 | 39 | 0.94 | 47 | 53 |
| silent | trial A | 114026585 | the leader | 40 | 35 | 0.87 | 228 | 47 |
| silent | previous | 114462130 | the leader | 42 | 52 | 1.25 | 521 | 107 |
| silent | build Y | 114897675 | a follower | 52 | 40 | 0.77 | 89 | 54 |
| silent | trial A | 115333220 | the leader | 39 | 39 | 0.99 | 216 | 65 |
| silent | build Y | 116536908 | the leader | 34 | 30 | 0.90 | 213 | 40 |
| silent | build Y | 116972453 | the leader | 32 | 29 | 0.89 | 271 | 42 |
| silent | build Y | 117407998 | a follower | 35 | 34 | 0.97 | 42 | 55 |
| silent | build Y | 117843543 | a follower | 36 | 35 | 0.99 | 44 | 49 |
| mute | build Y | 117859381 | the leader | 62 | 42 | 0.68 | 226 | 59 |
| mute | build Y | 118294926 | the leader | 48 | 39 | 0.82 | 233 | 64 |
| mute | build Y | 118730471 | a follower | 62 | 62 | 1.00 | 73 | 84 |
| mute | build Y | 119166016 | a follower | 46 | 46 | 1.00 | 61 | 62 |
| mute | build Y | 119601561 | a follower | 68 | 66 | 0.96 | 91 | 73 |
| deaf | build Y | 118279088 | a follower | 44 | 38 | 0.88 | 54 | 59 |
| deaf | build Y | 118714633 | the leader | 30 | 30 | 1.01 | 208 | 44 |
| deaf | build Y | 119150178 | a follower | 31 | 30 | 0.95 | 38 | 54 |
| deaf | build Y | 119585723 | a follower | 34 | 34 | 1.00 | 41 | 51 |

### Do the nodes name the cause of a slow second?

A probe of each machine's scheduler, disk and links ran beside these runs. We looked at each second whose longest wait was 25 ms above that of the run's median second.

| Cause | What the nodes' `stall` lines said |
| --- | --- |
| a replica is cut off | They name it: it and the shims report those links, though only once the connection has timed out, 3 s later. |
| a follower returns, before build Y | They name it: the leader's `loop` stalled for 133 to 223 ms. The probe could not have shown this. |
| the network stalls for 40 to 160 ms | They name the same links as the probe does. One such stall made a calm p99 of 206 ms (seed 117423836). |
| the leader's packets are 20 ms late | **They do not name it.** A steady delay leaves no gap between messages. Only the handover shows, and then `slow=processor_or_network` on the old leader. |
| seconds whose longest wait was 67 to 99 ms | Neither they nor the probe show anything. Probably many delays add up, each under the threshold of 25 ms. |

## Zones on one machine

The command is `unidose-lab bench ARGUMENTS --seed SEED`, with each build's own lab, on 8-core virtual machines (AMD EPYC) named A to L. The exception is
`follower-returns` on build X, which used the later lab with `--binary`. **Eight cores are too few for these rows.** Where over a few percent of the packets were routed late, the
machine was overloaded, and previous suffers more from that than later builds do. The five machines are the fairer comparison.

Fourteen more runs ended with no figures, because evidence that we had kept filled two disks. A run of `jitter` on trial B was stopped when that design was dropped.

| Arguments | Machine | Build | Seed | p50, ms | p99, ms | p99.9, ms | Packets routed late, % |
| --- | --- | --- | --- | --: | --: | --: | --: |
| `zones` | E | previous | 1591966461 | 78 | 116 | 161 | 15.5 |
| `zones` | E | 6e83c4f | 2599792974 | 34 | 58 | 69 | 3.3 |
| `zones` | E | previous | 3167694244 | 77 | 119 | 146 | 14.8 |
| `zones` | E | 6e83c4f | 2813806995 | 38 | 54 | 63 | 4.1 |
| `zones` | E | previous | 2910463273 | 69 | 110 | 142 | 12.1 |
| `zones` | E | 6e83c4f | 2982651375 | 34 | 48 | 55 | 2.8 |
| `zones` | G | previous | 3377110052 | 49 | 69 | 118 | 4.9 |
| `zones` | G | build X | 3463143144 | 26 | 35 | 43 | 0.9 |
| `zones` | G | previous | 4106449403 | 45 | 64 | 112 | 3.6 |
| `zones` | G | build X | 3775894205 | 31 | 50 | 57 | 2.1 |
| `zones` | G | previous | 3415451782 | 63 | 100 | 134 | 10.4 |
| `zones` | G | build X | 2775592951 | 23 | 41 | 51 | 1.1 |
| `zones` | K | previous | 3740222077 | 52 | 83 | 142 | 5.7 |
| `zones` | K | trial B | 2960792854 | 26 | 39 | 45 | 1.2 |
| `zones` | K | previous | 3555363753 | 44 | 63 | 111 | 3.9 |
| `zones` | K | trial B | 3539689243 | 28 | 40 | 49 | 1.4 |
| `zones` | K | previous | 1293211374 | 42 | 59 | 132 | 2.4 |
| `zones` | K | trial B | 2864254970 | 24 | 34 | 40 | 0.7 |
| `zones` | K | previous | 1772888013 | 52 | 78 | 115 | 6.0 |
| `zones` | K | build Y | 98890359 | 32 | 53 | 64 | 2.6 |
| `zones` | K | previous | 2854252631 | 53 | 80 | 119 | 7.6 |
| `zones` | K | build Y | 2904559030 | 27 | 40 | 47 | 1.5 |
| `zones` | K | previous | 10366302 | 51 | 78 | 132 | 5.7 |
| `zones` | K | build Y | 2585119009 | 28 | 42 | 49 | 1.5 |

| Arguments | Machine | Build | Seed | Calm p99, ms | p99 from 2 s on, ms | Times calm | Packets routed late, % |
| --- | --- | --- | --- | --: | --: | --: | --: |
| `late-leader` | F | previous | 3673956097 | 396 | 579 | 1.46 | 31.9 |
| `late-leader` | F | 6e83c4f | 2936036287 | 94 | 261 | 2.78 | 9.2 |
| `late-leader` | F | previous | 4216886704 | 184 | 324 | 1.76 | 16.5 |
| `late-leader` | F | 6e83c4f | 1004722695 | 87 | 99 | 1.14 | 6.9 |
| `late-leader` | F | previous | 2453191164 | 162 | 324 | 2.00 | 18.7 |
| `late-leader` | F | 6e83c4f | 385334435 | 91 | 92 | 1.01 | 7.8 |
| `late-leader` | G | previous | 3978187825 | 55 | 233 | 4.23 | 1.6 |
| `late-leader` | G | build X | 1428881544 | 28 | 38 | 1.35 | 0.5 |
| `late-leader` | G | previous | 2309706987 | 55 | 239 | 4.37 | 3.3 |
| `late-leader` | G | build X | 516417020 | 37 | 48 | 1.31 | 1.4 |
| `late-leader` | G | previous | 44682169 | 63 | 242 | 3.81 | 3.6 |
| `late-leader` | G | build X | 1731838772 | 37 | 52 | 1.43 | 1.8 |
| `late-leader` | H | previous | 4130556470 | 59 | 232 | 3.95 | 2.8 |
| `late-leader` | H | trial B | 3682203107 | 37 | 46 | 1.26 | 1.2 |
| `late-leader` | H | previous | 2945043645 | 61 | 235 | 3.82 | 3.3 |
| `late-leader` | H | trial B | 2537125432 | 36 | 45 | 1.25 | 1.3 |
| `late-leader` | H | previous | 2739874541 | 59 | 244 | 4.13 | 3.1 |
| `late-leader` | H | trial B | 2919656835 | 37 | 45 | 1.23 | 1.3 |
| `late-leader` | H | previous | 944676142 | 61 | 236 | 3.85 | 2.5 |
| `late-leader` | H | build Y | 698780803 | 32 | 42 | 1.31 | 0.8 |
| `late-leader` | H | previous | 3972976325 | 61 | 236 | 3.86 | 2.6 |
| `late-leader` | H | build Y | 300024025 | 34 | 40 | 1.17 | 0.9 |
| `late-leader` | H | previous | 3852161918 | 74 | 252 | 3.42 | 5.9 |
| `late-leader` | H | build Y | 1710372126 | 46 | 56 | 1.23 | 3.0 |
| `late-follower` | G | previous | 1257418452 | 73 | 186 | 2.55 | 3.8 |
| `late-follower` | G | 6e83c4f | 956082275 | 34 | 40 | 1.18 | 0.8 |
| `late-follower` | G | previous | 1409229148 | 56 | 185 | 3.31 | 3.1 |
| `late-follower` | G | 6e83c4f | 2356402155 | 36 | 41 | 1.14 | 0.7 |
| `late-follower` | G | previous | 2983735431 | 62 | 188 | 3.04 | 4.6 |
| `late-follower` | G | 6e83c4f | 1757644204 | 35 | 34 | 0.99 | 0.7 |
| `late-follower` | G | previous | 1874665126 | 65 | 191 | 2.93 | 5.9 |
| `late-follower` | G | build X | 1530644582 | 39 | 52 | 1.33 | 1.7 |
| `late-follower` | G | previous | 1383937076 | 65 | 185 | 2.87 | 5.8 |
| `late-follower` | G | build X | 1273154104 | 35 | 36 | 1.01 | 0.9 |
| `late-follower` | G | previous | 2894956333 | 58 | 175 | 3.03 | 3.6 |
| `late-follower` | G | build X | 1579342002 | 33 | 40 | 1.21 | 1.0 |
| `late-follower` | H | previous | 2958886972 | 60 | 173 | 2.89 | 3.9 |
| `late-follower` | H | trial B | 1704748227 | 37 | 39 | 1.06 | 0.8 |
| `late-follower` | H | previous | 2951503940 | 64 | 173 | 2.71 | 3.9 |
| `late-follower` | H | trial B | 770716439 | 32 | 44 | 1.40 | 1.0 |
| `late-follower` | H | previous | 3856640915 | 60 | 184 | 3.08 | 4.2 |
| `late-follower` | H | trial B | 326890272 | 32 | 37 | 1.14 | 0.7 |
| `late-follower` | H | previous | 877092346 | 67 | 166 | 2.48 | 3.6 |
| `late-follower` | H | build Y | 3020526685 | 42 | 31 | 0.73 | 0.7 |
| `late-follower` | H | previous | 12820829 | 63 | 169 | 2.66 | 3.1 |
| `late-follower` | H | build Y | 226829363 | 39 | 44 | 1.11 | 1.3 |
| `late-follower` | H | previous | 4136012006 | 59 | 168 | 2.83 | 4.1 |
| `late-follower` | H | build Y | 3810076843 | 38 | 42 | 1.10 | 1.1 |
| `lossy-follower` | G | previous | 3056107029 | 58 | 202 | 3.46 | 4.6 |
| `lossy-follower` | G | build X | 2917375840 | 38 | 35 | 0.92 | 1.0 |
| `lossy-follower` | H | previous | 583863694 | 104 | 124 | 1.19 | 11.3 |
| `lossy-follower` | H | 6e83c4f | 2555299327 | 45 | 48 | 1.08 | 2.9 |
| `lossy-follower` | H | previous | 3594923975 | 79 | 190 | 2.39 | 10.2 |
| `lossy-follower` | H | 6e83c4f | 637499260 | 47 | 46 | 0.98 | 2.7 |
| `lossy-follower` | H | previous | 1932730137 | 87 | 157 | 1.79 | 10.2 |
| `lossy-follower` | H | 6e83c4f | 450490120 | 45 | 51 | 1.13 | 2.8 |
| `lossy-follower` | H | previous | 1452974753 | 57 | 174 | 3.05 | 3.0 |
| `lossy-follower` | H | trial B | 1489077260 | 32 | 33 | 1.02 | 0.8 |
| `lossy-follower` | H | previous | 782112177 | 55 | 127 | 2.29 | 2.4 |
| `lossy-follower` | H | trial B | 2654401670 | 34 | 35 | 1.03 | 0.7 |
| `lossy-follower` | H | previous | 2786310557 | 57 | 75 | 1.33 | 2.3 |
| `lossy-follower` | H | trial B | 1504226557 | 33 | 39 | 1.18 | 0.8 |
| `lossy-follower` | I | previous | 4139558544 | 95 | 221 | 2.33 | 11.8 |
| `lossy-follower` | I | build Y | 404942430 | 58 | 45 | 0.79 | 2.4 |
| `lossy-follower` | I | previous | 3219290017 | 95 | 165 | 1.74 | 6.3 |
| `lossy-follower` | I | build Y | 3116156360 | 49 | 41 | 0.84 | 2.0 |
| `lossy-follower` | I | previous | 2623059702 | 65 | 393 | 6.03 | 6.7 |
| `lossy-follower` | I | build Y | 1202511045 | 37 | 37 | 0.99 | 1.0 |
| `late-leader --plain` | J | previous | 4041736160 | 108 | 316 | 2.92 | 16.4 |
| `late-leader --plain` | J | build X | 2230226479 | 103 | 118 | 1.14 | 13.1 |
| `late-leader --plain` | K | previous | 1581755513 | 55 | 231 | 4.22 | 1.4 |
| `late-leader --plain` | K | build Y | 3809501112 | 40 | 46 | 1.14 | 1.7 |
| `late-leader --plain` | K | previous | 2708400080 | 51 | 235 | 4.58 | 1.7 |
| `late-leader --plain` | K | build Y | 3922385405 | 42 | 48 | 1.13 | 1.7 |
| `late-leader --plain` | K | previous | 1466281543 | 51 | 230 | 4.48 | 1.3 |
| `late-leader --plain` | K | build Y | 3815152152 | 45 | 54 | 1.19 | 2.2 |
| `late-leader --plain` | L | 6e83c4f | 3517162717 | 94 | 107 | 1.14 | 11.1 |
| `late-leader --plain` | L | 6e83c4f | 3902946518 | 88 | 108 | 1.22 | 12.5 |
| `late-leader --plain` | L | 6e83c4f | 3284105219 | 95 | 168 | 1.76 | 11.8 |
| `late-follower --plain` | K | previous | 3112623758 | 65 | 230 | 3.53 | 6.4 |
| `late-follower --plain` | K | build Y | 3351433661 | 71 | 88 | 1.23 | 7.8 |
| `late-follower --plain` | K | previous | 855803066 | 107 | 202 | 1.89 | 10.9 |
| `late-follower --plain` | K | build Y | 3146613405 | 61 | 66 | 1.09 | 4.7 |
| `late-follower --plain` | K | previous | 2917114180 | 70 | 196 | 2.80 | 4.0 |
| `late-follower --plain` | K | build Y | 2669249669 | 70 | 72 | 1.03 | 4.1 |
| `late-follower --plain` | L | 6e83c4f | 2518594377 | 104 | 125 | 1.20 | 15.2 |
| `late-follower --plain` | L | 6e83c4f | 2132433189 | 108 | 104 | 0.96 | 12.7 |
| `late-follower --plain` | L | 6e83c4f | 471149929 | 108 | 110 | 1.03 | 13.7 |

`follower-returns` cuts a follower off for 8 s, and goes on for 8 s after it is back.

| Arguments | Machine | Build | Seed | Max, ms | Calm p99, ms | Packets routed late, % |
| --- | --- | --- | --- | --: | --: | --: |
| `silent-leader` | F | previous | 1005704294 | 564 | 85 | 7.6 |
| `silent-leader` | F | build Y | 2469151680 | 222 | 56 | 3.3 |
| `silent-leader` | F | trial A | 4122806507 | 192 | 57 | 3.2 |
| `silent-leader` | F | previous | 1737450255 | 611 | 94 | 10.3 |
| `silent-leader` | F | build Y | 136279893 | 247 | 62 | 4.2 |
| `silent-leader` | F | trial A | 835332440 | 222 | 65 | 5.1 |
| `silent-leader` | F | previous | 2713704513 | 626 | 143 | 15.4 |
| `silent-leader` | F | build Y | 1741126600 | 266 | 66 | 4.8 |
| `silent-leader` | F | trial A | 2858235309 | 374 | 55 | 4.3 |
| `silent-leader` | F | build Y | 1804976007 | 263 | 54 | 4.8 |
| `silent-leader` | F | trial A | 3196856461 | 217 | 62 | 5.1 |
| `silent-leader` | F | build Y | 2906784899 | 266 | 68 | 6.2 |
| `silent-leader` | F | trial A | 736417299 | 228 | 82 | 5.9 |
| `silent-leader` | F | build Y | 4020461281 | 279 | 55 | 4.1 |
| `silent-leader` | F | trial A | 3386897847 | 238 | 68 | 6.0 |
| `silent-leader` | F | previous | 3981200418 | 533 | 87 | 8.3 |
| `silent-leader` | F | build Y | 2458893074 | 229 | 48 | 3.0 |
| `silent-leader` | F | trial B | 2297168639 | 246 | 56 | 4.1 |
| `silent-leader` | F | previous | 3782943967 | 578 | 121 | 12.5 |
| `silent-leader` | F | build Y | 3738226085 | 262 | 65 | 4.8 |
| `silent-leader` | F | trial B | 1662491373 | 236 | 61 | 5.3 |
| `silent-leader` | F | previous | 1562803633 | 552 | 100 | 10.2 |
| `silent-leader` | F | build Y | 545820042 | 231 | 58 | 3.6 |
| `silent-leader` | F | trial B | 1072800214 | 249 | 62 | 5.2 |
| `silent-leader` | I | previous | 348785204 | 680 | 185 | 17.6 |
| `silent-leader` | I | 6e83c4f | 471795513 | 318 | 60 | 4.6 |
| `silent-leader` | I | previous | 3207894589 | 559 | 106 | 11.3 |
| `silent-leader` | I | 6e83c4f | 3731261512 | 222 | 52 | 4.0 |
| `silent-leader` | I | previous | 177087763 | 571 | 111 | 12.5 |
| `silent-leader` | I | 6e83c4f | 2062312609 | 250 | 56 | 5.2 |
| `silent-leader` | J | previous | 3291845662 | 689 | 123 | 13.9 |
| `silent-leader` | J | build X | 1296348788 | 296 | 64 | 4.8 |
| `silent-leader` | J | previous | 1140917863 | 617 | 118 | 16.6 |
| `silent-leader` | J | build X | 811661846 | 285 | 61 | 4.7 |
| `silent-leader` | J | previous | 493178463 | 660 | 125 | 13.8 |
| `silent-leader` | J | build X | 4174928466 | 240 | 66 | 4.0 |
| `silent-leader` | K | previous | 1254221897 | 522 | 69 | 3.9 |
| `silent-leader` | K | trial B | 1256555235 | 203 | 38 | 1.4 |
| `silent-leader` | K | previous | 2681739721 | 541 | 71 | 6.1 |
| `silent-leader` | K | trial B | 199135840 | 209 | 50 | 2.9 |
| `silent-leader` | K | previous | 4162099584 | 558 | 72 | 6.2 |
| `silent-leader` | K | trial B | 1324344856 | 196 | 40 | 1.4 |
| `silent-leader` | K | previous | 1367037156 | 560 | 69 | 4.5 |
| `silent-leader` | K | build Y | 1907136080 | 218 | 40 | 1.4 |
| `silent-leader` | K | previous | 4035830113 | 523 | 48 | 1.6 |
| `silent-leader` | K | build Y | 3876111555 | 221 | 34 | 0.7 |
| `silent-leader` | K | previous | 990762713 | 548 | 71 | 3.9 |
| `silent-leader` | K | build Y | 3453532511 | 222 | 39 | 1.5 |
| `mute-leader` | A | previous | 1706001651 | 634 | 108 | 13.8 |
| `mute-leader` | A | build Y | 1638559403 | 274 | 68 | 4.7 |
| `mute-leader` | A | trial A | 1576136265 | 287 | 64 | 4.8 |
| `mute-leader` | A | previous | 3672411786 | 632 | 106 | 12.0 |
| `mute-leader` | A | build Y | 481137501 | 298 | 63 | 4.7 |
| `mute-leader` | A | trial A | 1904482567 | 374 | 65 | 5.0 |
| `mute-leader` | A | previous | 2946895862 | 584 | 111 | 14.4 |
| `mute-leader` | A | build Y | 889060756 | 267 | 77 | 7.5 |
| `mute-leader` | A | trial A | 432400880 | 279 | 68 | 5.4 |
| `mute-leader` | A | previous | 2094945521 | 615 | 122 | 15.2 |
| `mute-leader` | A | build Y | 790976856 | 268 | 63 | 4.5 |
| `mute-leader` | A | trial B | 1477745955 | 363 | 70 | 5.4 |
| `mute-leader` | A | previous | 292690680 | 654 | 110 | 13.8 |
| `mute-leader` | A | build Y | 1526876192 | 256 | 92 | 4.8 |
| `mute-leader` | A | trial B | 2755195431 | 285 | 63 | 5.4 |
| `mute-leader` | A | previous | 3935595145 | 596 | 108 | 11.9 |
| `mute-leader` | A | build Y | 2746349289 | 249 | 67 | 4.2 |
| `mute-leader` | A | trial B | 350209603 | 381 | 59 | 5.6 |
| `mute-leader` | I | previous | 3547465216 | 587 | 99 | 10.0 |
| `mute-leader` | I | trial B | 3678928848 | 346 | 50 | 3.6 |
| `mute-leader` | I | previous | 3631214159 | 582 | 104 | 13.9 |
| `mute-leader` | I | trial B | 569324114 | 306 | 59 | 4.4 |
| `mute-leader` | I | previous | 1259048266 | 676 | 131 | 15.8 |
| `mute-leader` | I | trial B | 109393247 | 214 | 70 | 2.5 |
| `mute-leader` | J | previous | 4209275539 | 574 | 62 | 4.2 |
| `mute-leader` | J | 6e83c4f | 4191346187 | 215 | 32 | 0.8 |
| `mute-leader` | J | previous | 3926727930 | 520 | 59 | 2.9 |
| `mute-leader` | J | 6e83c4f | 2304164191 | 217 | 38 | 0.9 |
| `mute-leader` | J | previous | 2042649445 | 541 | 58 | 3.3 |
| `mute-leader` | J | 6e83c4f | 4177193980 | 207 | 35 | 0.9 |
| `mute-leader` | J | previous | 656284574 | 567 | 94 | 12.7 |
| `mute-leader` | J | build X | 1389332715 | 237 | 52 | 3.6 |
| `mute-leader` | J | previous | 3985670386 | 628 | 100 | 10.2 |
| `mute-leader` | J | build X | 3737921537 | 227 | 50 | 3.2 |
| `mute-leader` | J | previous | 2906413400 | 566 | 92 | 9.8 |
| `mute-leader` | J | build X | 3918953846 | 271 | 49 | 3.2 |
| `mute-leader` | K | previous | 122144669 | 526 | 50 | 1.8 |
| `mute-leader` | K | build Y | 1840347830 | 247 | 42 | 1.3 |
| `mute-leader` | K | previous | 24010053 | 519 | 63 | 2.8 |
| `mute-leader` | K | build Y | 3174083626 | 363 | 37 | 0.9 |
| `mute-leader` | K | previous | 3061593261 | 520 | 60 | 2.6 |
| `mute-leader` | K | build Y | 545910121 | 209 | 29 | 0.4 |
| `deaf-leader` | D | previous | 87837234 | 868 | 97 | 10.0 |
| `deaf-leader` | D | build Y | 3163619621 | 325 | 68 | 4.3 |
| `deaf-leader` | D | trial A | 3934386820 | 326 | 64 | 4.8 |
| `deaf-leader` | D | previous | 3617987543 | 894 | 97 | 12.0 |
| `deaf-leader` | D | build Y | 3504819227 | 420 | 60 | 5.0 |
| `deaf-leader` | D | trial A | 1519319797 | 412 | 70 | 4.7 |
| `deaf-leader` | D | previous | 3780291074 | 836 | 114 | 13.2 |
| `deaf-leader` | D | build Y | 3213617491 | 320 | 71 | 7.1 |
| `deaf-leader` | D | trial A | 1783031832 | 347 | 81 | 5.5 |
| `deaf-leader` | D | previous | 1719974930 | 859 | 116 | 13.4 |
| `deaf-leader` | D | build Y | 3079456676 | 318 | 58 | 4.3 |
| `deaf-leader` | D | trial B | 368406755 | 417 | 64 | 5.1 |
| `deaf-leader` | D | previous | 4007047450 | 805 | 131 | 13.1 |
| `deaf-leader` | D | build Y | 1506315608 | 300 | 76 | 5.5 |
| `deaf-leader` | D | trial B | 3327652517 | 296 | 70 | 4.3 |
| `deaf-leader` | D | previous | 2816498891 | 735 | 87 | 8.6 |
| `deaf-leader` | D | build Y | 236998074 | 423 | 61 | 2.6 |
| `deaf-leader` | D | trial B | 1596108404 | 314 | 56 | 3.7 |
| `deaf-leader` | I | previous | 2611794467 | 766 | 107 | 11.7 |
| `deaf-leader` | I | trial B | 1266853014 | 267 | 83 | 5.2 |
| `deaf-leader` | I | previous | 3638051342 | 841 | 103 | 12.6 |
| `deaf-leader` | I | trial B | 400204458 | 259 | 86 | 6.8 |
| `deaf-leader` | I | previous | 2799546601 | 756 | 101 | 10.1 |
| `deaf-leader` | I | trial B | 1544976561 | 257 | 61 | 4.9 |
| `deaf-leader` | J | previous | 923133578 | 872 | 102 | 11.9 |
| `deaf-leader` | J | build X | 2129393983 | 251 | 62 | 3.6 |
| `deaf-leader` | J | previous | 2897546390 | 835 | 110 | 14.3 |
| `deaf-leader` | J | build X | 678548039 | 228 | 56 | 3.7 |
| `deaf-leader` | J | previous | 3134516450 | 778 | 92 | 10.6 |
| `deaf-leader` | J | build X | 3508425437 | 270 | 60 | 4.5 |
| `deaf-leader` | K | previous | 3708716715 | 948 | 177 | 22.9 |
| `deaf-leader` | K | 6e83c4f | 402005905 | 313 | 124 | 14.3 |
| `deaf-leader` | K | previous | 3308150675 | 986 | 154 | 22.4 |
| `deaf-leader` | K | 6e83c4f | 2668207021 | 291 | 99 | 10.9 |
| `deaf-leader` | K | previous | 3424042740 | 960 | 117 | 20.4 |
| `deaf-leader` | K | 6e83c4f | 3190116533 | 546 | 189 | 18.1 |
| `deaf-leader` | K | previous | 1882728289 | 719 | 52 | 1.8 |
| `deaf-leader` | K | build Y | 1722008363 | 198 | 33 | 0.6 |
| `deaf-leader` | K | previous | 3066057732 | 720 | 49 | 1.5 |
| `deaf-leader` | K | build Y | 3934094614 | 206 | 28 | 0.4 |
| `deaf-leader` | K | previous | 3262235751 | 748 | 52 | 1.8 |
| `deaf-leader` | K | build Y | 4283688829 | 214 | 32 | 0.6 |
| `follower-returns` | I | build X | 1276920595 | 191 | 107 | 12.1 |
| `follower-returns` | I | build Y | 480780622 | 123 | 63 | 3.4 |
| `follower-returns` | I | build X | 3858518646 | 568 | 47 | 2.8 |
| `follower-returns` | I | build Y | 624856072 | 61 | 49 | 1.9 |
| `follower-returns` | I | build X | 432495143 | 110 | 37 | 1.2 |
| `follower-returns` | I | build Y | 3457953081 | 75 | 34 | 1.6 |

The mute run of 363 ms on machine K had no split vote, and its cause is not known.

By the logs, the lead of build X was handed over once, 3 s after the jitter began, and there was no election. A single follower gave the leader up 14 times, and 6 times on
previous, but none of those began a new term.

| Arguments | Machine | Build | Seed | Moves of the lead | Other elections | Orders failed | p50, ms | p99, ms | Packets routed late, % |
| --- | --- | --- | --- | --: | --: | --: | --: | --: | --: |
| `jitter` | A | previous | 1488678076 | 0 | 0 | 0 | 495 | 742 | 12.0 |
| `jitter` | E | build X | 3872709322 | 1 | 0 | 0 | 501 | 667 | 8.6 |
| `jitter --duration 2m` | E | 6e83c4f | 3357948659 | 1 | 0 | 0 | 492 | 577 | 3.9 |

## Slow disks and absent systems

These rows have no zones, and use the same command and machines. All but `billing-away` and the one marked are at 23 orders/s. Those at that rate ran three to eight at a time on a machine, except `slow-checkpoints`.

| Arguments | Machine | Build | Seed | Orders failed | Acknowledged a second | Longest with none, s | p50, ms | Calm p99, ms | p99 from 2 s on, ms | Times calm |
| --- | --- | --- | --- | --: | --: | --: | --: | --: | --: | --: |
| `slow-disks` | C | 6e83c4f | 1519431118 | 0 | 21.2 | 2 | 11,586 |  |  |  |
| `slow-disks` | C | previous | 1107342056 | 7 | 0.0 | 118 | 61,857 |  |  |  |
| `slow-disks` | F | build X | 202001354 | 0 | 20.3 | 1 | 11,526 |  |  |  |
| `slow-zone` | C | 6e83c4f | 3546141419 | 0 | 21.8 | 2 | 11,369 |  |  |  |
| `slow-zone` | C | previous | 833650296 | 0 | 5.2 | 102 | 51,712 |  |  |  |
| `slow-zone` | F | build X | 1957720277 | 0 | 19.7 | 2 | 11,535 |  |  |  |
| `slow-checkpoints` | I | previous | 1095066376 | 736 | 3.9 | 99 | 68,615 | 43 | ∞ | ∞ |
| `slow-checkpoints` | I | build X | 271941893 | 0 | 23.8 | 1 | 12 | 23 | 24 | 1.01 |
| `slow-checkpoints` | K | previous | 160477870 | 693 | 3.9 | 97 | 30,024 | 21 | ∞ | ∞ |
| `slow-checkpoints` | K | build X | 1680061037 | 0 | 24.2 | 1 | 13 | 21 | 21 | 1.01 |
| `slow-checkpoints` | L | previous | 3043273361 | 1,051 | 4.2 | 98 | 73,448 | 19 | ∞ | ∞ |
| `slow-checkpoints` | L | build X | 3635122106 | 0 | 21.7 | 1 | 10 | 20 | 18 | 0.93 |
| `slow-checkpoints --rate 3000` | D | previous | 3856567101 | 33,767 | 398.8 | 85 | 77,582 | 59 | ∞ | ∞ |
| `slow-checkpoints --rate 3000` | D | 6e83c4f | 500144104 | 0 | 2988.6 | 0 | 27 | 47 | 54 | 1.15 |
| `slow-checkpoints --rate 3000` | D | build X | 2767538119 | 0 | 3005.5 | 0 | 32 | 42 | 61 | 1.45 |

After ten minutes away, billing was owed 1.4 million calls, which drained at about 2,000 a second beside the new orders. Previous had little to drain, since its orders had failed.

The run of `bad-gateway-settle` that was normal only after 14 s shared its machine with seven other rows, and the driver itself sent orders up to 146 ms late. Normal means a p99 under 100 ms in every second.

| Arguments | Machine | Build | Seed | Orders failed | Doses over 1 s late | Longest dose delay, ms | Last owed bill after, s | In doubt | Waiting, not in doubt | Normal after, s | Largest replica, MiB |
| --- | --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `billing-away` | B | previous | 1763109406 | 1,394,391 | 1,405,059 | ∞ | 1.4 |  |  |  | 761 |
| `billing-away` | H | build X | 139306084 | 0 | 0 | 381 | 703.3 |  |  |  | 423 |
| `bad-gateway` | C | previous | 653248798 | 0 | 341 | 16,035 | 2.4 | 20 | 0 |  |  |
| `bad-gateway` | C | 6e83c4f | 2653410968 | 0 | 0 | 242 | 5.1 | 15 | 0 |  |  |
| `bad-gateway` | F | build X | 3035173618 | 0 | 0 | 30 | 1.8 | 13 | 0 |  |  |
| `bad-gateway-settle` | C | 6e83c4f | 604740025 | 0 | 0 | 353 | 3.1 |  |  | 14 |  |
| `bad-gateway-settle` | C | previous | 1188235208 | 2,092 | 2,092 | ∞ | 0.0 |  |  | ∞ |  |
| `bad-gateway-settle` | F | build X | 1441691962 | 0 | 0 | 35 | 1.7 |  |  | 1 |  |
| `bad-gateway-settle` | H | build Y | 3500250218 | 0 | 0 | 79 | 2.0 |  |  | 1 |  |
| `bad-gateway-settle` | H | build Y | 1742638428 | 0 | 0 | 104 | 2.1 |  |  | 2 |  |
| `bad-gateway-settle` | H | build Y | 3806078145 | 0 | 0 | 114 | 2.1 |  |  | 2 |  |

| Arguments | Machine | Build | Seed | Orders | Need a pharmacist | Orders failed |
| --- | --- | --- | --- | --: | --: | --: |
| `idle-sockets --duration 4m` | C | previous | 2344070447 | 5,424 | 91 | 5 |
| `idle-sockets --duration 4m` | C | previous | 4000212287 | 5,337 | 63 | 2 |
| `idle-sockets --duration 4m` | C | previous | 331975867 | 5,478 | 116 | 2 |
| `idle-sockets --duration 4m` | F | build X | 1391525686 | 5,627 | 0 | 0 |
| `idle-sockets --duration 4m` | F | build X | 2310463364 | 5,871 | 0 | 0 |
| `idle-sockets --duration 4m` | F | build X | 1470062406 | 5,597 | 0 | 0 |
