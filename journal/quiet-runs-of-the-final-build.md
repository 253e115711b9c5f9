# Quiet runs of the final build

Each group ran on a fresh 32-core virtual machine that did nothing else, though its host had other tenants. *Old* is 15bb5326, and *new* is 2dd5dc06 unless another is named.
The builds ran in turn, driven by the new `unidose-lab`, with the action logs in memory and the replicas on a disk. Every run is shown, in order. Waits are in ms.
*Stolen* cores are as the guest counted them, and *withheld* ones as the host did.

## The soak

`soak --cells 2 --rate 50000 --duration 8m --skew 1 --hospitals 6100` ran once, with the seed 873987703 and 0.03 cores stolen.
It served 49,959 a second, at 228 µs in the nodes. The p50 was 28, the p99 61 and the longest wait 377. The audit of 24 million orders was clean, and took 5 minutes.
No size grew: see [each minute's](performance-of-ecc3a521.md#the-soak).

## Restate, and one cell's capacity

The host slowed down while almost nothing was stolen: the same row cost 200, 246 and 247 µs an order. So stolen time alone does not show a slow host.
Our rows had `--warm-up 2s`, and `national` had `--retention 4s`. At most 0.03 cores were stolen from them. A ladder gives thousands a second, then the p99 over 8 s.

| | First | Second | Third |
| --- | --- | --- | --- |
| Restate at 1,000: p50, p99 (cores stolen) | 116, 222 (0.03) | 284, 615 (0.98) | 223, 600 (0.52) |
| Restate at 3,000, with a limit of 50 s | no result | no result | no result |
| New, `national --rate 60000 --cells 2`: p50, p99 | 29, 45 | 51, 101 | 69, 121 |
| New, `national --cells 1` | 36: 39, 42: 58, 48: 94 | 48: 313, 42: 184, 36: 70 | 36: 99, 42: 14,667 refused |
| Old, the same | 9: 105, 6: 44 | 6: 32, 9: 46, 12: 615 | 9: 137, 6: 48 |
| Old, `capacity`, nothing expiring | 12: 64, 15: 159 | 12: 126, 9: 91 | 9: 54, 12: 151 |

So a cell held 48, 36 and 36 thousand a second, which misses 54. That is four to six times old, or four times old with nothing expiring.

## Slow or absent parts

To save time, five or six deployments shared the machine, the sixth being `sick-cabinets` beside the new build. `zones`, `big-hospital` and `bursts` ran alone.
**The calm periods were disturbed by the others' starts, so the shared rows' ratios to calm are too kind.** The host withheld 0.5, 0.1 and 0.04 cores from old, and 0.4, 0.01 and 0.04 from new.

| Row and duration | Figure | Old | New |
| --- | --- | --- | --- |
| `zones`, 4 s | p50; p99 | 37, 25, 31; 46, 32, 37 | 23, 22, 21; 27, 25, 25 |
| `kill-zone`, 9 s | p99.9 | 366, 291, 287 | 130, 59, 51 |
| | max; over all orders | 409, 305, 301; the same | 147, 72, 60; 196, 217, 175 |
| `late-leader`, 6 s | p99 from 2 s; calm | 72, 53, 53; 118, 62, 56 | 154, 51, 43; 81, 61, 56 |
| `lossy-follower`, 6 s | the same | 64, 54, 60; 76, 77, 70 | 51, 45, 51; 61, 64, 54 |
| `slow-leader`, 6 s | the same | 76, 24, 53; 53, 41, 34 | 28, 21, 24; 41, 35, 45 |
| `silent-leader`, 3 s | max | error, error, error | 278, error, error |
| `freeze-shim`, 3 s | worst second's p99 | 232, error, 220 | error, 228, error |
| `slow-zone`, 15 s | acknowledged a second | 5.8, 3.3, 3.3 | 2.9, 3.9, 2.5 |
| | longest pause, s; p50, s | 4, 2, 2; 4.6, 3.4, 5.6 | 2, 2, 7; 4.4, 4.1, 3.4 |
| `sick-cabinets`, 12 s | the others' p99; calm | | 43, 29, 30; 93, 39, 43 |
| `big-hospital`, 4 s | the same, with no 429 | | 44, 46, 44; 14, 13, 14 |
| `bursts --rate 18000`, 3 s | p99, with no 429 | | 35, 30, 32 |

**`slow-zone` has lost a quarter of its acknowledgments during the fault,** and lost over a third in the runs below. No order failed. The cause is not known.

**What gave no figure.** The messages of the runs marked *error* were not kept.
Our time limits ended every run of `bad-gateway` at 58 s, on both builds, and of `overload` and `overload-10` with `--rate 36000` at 35 s.

## A wiped replica, and backups

Each ran once, with 6,100 hospitals and 0.01 cores withheld.

`wiped-busy --rate 27000 --duration 20s --orders 8000000 --skew 1`: the replica was back in 54 s, and no order failed. The p99 was 62 against 39, which is 1.6 times calm and misses 1.5.
The cell did not fall behind. On an overloaded machine it had done so from the 60th second of a longer fetch, which this run did not reach.

`restore --orders 3000000`, with SeaweedFS: the cell served after 65 s, of which `restore` took 9, and the start and `unfence` 55. The audit was clean.
The p99 was 16 with backups and 58 without. Something disturbed the calm, so the ratio proves nothing, but 16 is a calm cell's usual p99.

## Earlier commits of the same day

3db4aa1d, with `--skew 1 --duration 8s --parallel 3`. The host withheld 0.8, 0.5 and 0.3 cores from old, and 0.4, 0.04 and 0.04 from new.

| Row | Figure | Old | 3db4aa1d |
| --- | --- | --- | --- |
| `late-leader` | p99 from 2 s | 74, 57, 57 | 45, 46, 44 |
| `late-follower` | | 62, 56, 59 | 50, 46, 52 |
| `lossy-follower` | | 65, 52, 58 | 43, 39, 46 |
| `slow-leader` | | 44, 42, 39 | 35, 25, 26 |
| `silent-leader` | max | 230, 236, 241 | 206, 200, 208 |
| `mute-leader` | | 224, 227, 239 | 201, 191, 188 |
| `deaf-leader` | | 237, 217, 216 | 196, 195, 203 |
| `follower-returns` | | 93, 83, 85 | 91, 65, 73 |
| `freeze-leader` | | 190, 230, 200 | 183, 221, 203 |
| `few-lost-replies` | | 592, 384, 420 | 558, 493, 407 |
| `lost-replies` | | 4,303, 4,186, 4,258 | 1,317, 4,265, 4,182 |
| `kill-leader` | max; over all orders | 87, 92, 77; 158, 162, 149 | 58, 37, 37; 186, 156, 185 |
| `zones` | p50; p99 | 39, 40, 40; 55, 56, 56 | 36, 32, 27; 46, 40, 34 |
| `hot-bin` | p99; calm | 35, 36, 30; 29, 32, 36 | 40, 29, 33; 22, 20, 20 |
| `freeze-shim` | worst second's p99 | 164, 167, 191 | 167, 185, 195 |
| `slow-calls` | p99 | 27, 26, 23 | 20, 18, 18 |
| `billing-down` | p99 of a dose's delay | 32, 23, 20 | 14, 14, 13 |

The same commit, with `--duration 15s --parallel 7`. The host withheld 1.5 to 3.6 cores, so these say little.
No order failed, no dose was late in `bad-gateway` or `bad-gateway-settle`, and none in `idle-sockets` needed a pharmacist.

| Row | Figure | Old | 3db4aa1d |
| --- | --- | --- | --- |
| `lost-replies` | max | 4,375, 4,308, 4,235 | 4,221, 4,316, 4,222 |
| `restart` | max over all orders | 255, 269, 231 | 248, 401, 203 |
| `slow-disks` | p50 | 4,893, 4,653, 5,641 | 4,980, 3,909, 5,055 |
| `slow-zone` | p50 | 4,525, 3,779, 6,509 | 4,257, 4,651, 5,089 |
| | acknowledged a second | 3.3, 6.5, 5.7 | 2.5, 4.9, 2.3 |
| `slow-checkpoints` | times calm | 1.13, 0.66, 0.57 | 0.97, 0.23, 0.96 |
| `bad-gateway` | last owed bill, s | 4.0, 4.2, 2.5 | 5.5, 6.0, 5.9 |

There Restate had a p50 of 2,980 and a p99 of 9,290 at 2,000 a second, and a p50 of 24,744 at 3,000. At 4,000 it did not end in 70 s.

62ec79df, with `--hospitals 6100 --skew 1 --duration 4s`. A † marks over a core stolen.

| `capacity` | Old | 62ec79df |
| --- | --- | --- |
| At 3,000: p50; p99 | 12.6, 14.1, 11.4; 49.6, 21.0, 16.9 | 10.4, 13.0, 9.9; 14.0, 17.5, 12.9 |
| The nodes' µs; MiB | 2,027, 2,093, 1,984; 862, 833, 835 | 1,080, 1,333, 979; 761, 768, 765 |
| `--one-by-one`, thousands: p99 | 12: 632, 307†, 81. 14.7: 107 | 18: 107, 56, 68. 22: 42, 38. 27: 50, 47 |
| `--door hl7` | 12: 111, 349, 69. 14.7: 116 | 18: 51, 39, 36. 22: 81, 42, 41. 27: 86, 62, 63 |
| `--door fhir` | 12: 126, 238†, 175 | 18: 110†, 99, 112. 22: 79. 27: 82 |

- bdb1c1d1, with 140 hospitals for 3 s and under 0.4 cores stolen, held these thousands. One by one: none, 27 and 14.7, against old's none, 12 and 12. HL7: 18, 27 and 22. FHIR: 14.7 each time. Old held 9.8, 12 and 9.8 at both doors.
- `national --cells 4` served 82,515, 33,279 and 27,337 at ac8fdcc4, and 53,941, 38,034 and 27,977 at 3db4aa1d, while 2.4 to 14 cores were stolen.
- 05c11335, once, with 3 million stored and 2.3 cores withheld: `export` took 9.2 s, `reconcile` of a seventh 4.5, `restore` 9.4 and `unfence` 15.6. Moves of 315,000, 21,000 and 600 orders took 23.5, 1.6 and 0.2.
- At d266911b, `restore` with 14 million did not end in 15 minutes. `capacity --rate 40000` served 34,700 a second at 217 µs, with nothing stolen.
