# On one quiet machine

These are the single runs behind [the benchmarks](../benchmarks-of-january-6.md). *Previous* is 6033e26 with the new rows added to its lab. The host is a virtual machine with 32 vCPUs (AMD EPYC), which also runs the driver and the
stand-ins. Runs of the two builds alternate. Each has a fresh seed, TLS, fsync and a clean audit. Three numbers are three runs, in the order they were
made. Waits are added wait in ms. The *host's wait* is how long, in all, a round's processors waited for the host to run them.

## The peak, and slow things (now is 6e83c4f; EPYC family 25)

The host's wait was 5.0, 2.0 and 5.4 s in previous's rounds, and 1.6, 2.1 and 4.9 s in now's. A round takes about 125 s.
This host is slower than the one that gave previous a p50 of 6 and a p99 of 10, so compare ratios. A ratio is of medians.

| row | figure | target | previous | now | |
| --- | --- | --- | --- | --- | --- |
| `peak`, 3,000/s for 15 s | p50, ms | 0.85 of previous | 13.0, 11.3, 10.3 | 9.4, 10.0, 10.1 | 0.88, **missed** |
| | p99, ms | 0.85 of previous; no worse | 105, 17.5, 15.5 | 13.6, 14.7, 14.5 | 0.83, met; but 0.88 without the first run of previous, which stalled |
| | p99.9, ms | 0.4 of previous | 156, 83.7, 107 | 16.5, 19.1, 17.5 | 0.16, met |
| | max, ms | | 349, 319, 310 | 197, 197, 178 | |
| | max behind no other, ms | | 183, 25.9, 22.0 | 18.1, 20.1, 19.2 | |
| | CPU-s per 1,000 | 0.75 of previous | 2.37, 2.29, 2.18 | 1.89, 1.93, 1.97 | 0.84, **missed** |
| | replicas and shims, MiB | 1,024 | 1,640, 1,569, 1,544 | 1,063, 1,031, 1,044 | **missed** by 1 to 4% |
| `hot-bin`, 8 s | calm p99, ms | | 26.8, 17.0, 16.3 | 14.1, 15.2, 14.8 | |
| | p99 of all orders, ms | 1.5 × calm | 157, 155, 157 | 14.2, 14.7, 14.2 | 1.0 × calm, met |
| `slow-leader`, 7 s | calm p99, ms | | 16.8, 16.5, 15.9 | 13.8, 13.9, 15.8 | |
| | p99 from 2 s on, ms | 1.5 × calm | 170, 164, 166 | 15.2, 14.8, 16.8 | 1.1 × calm, met |
| | p99 of the worst second, ms | | | 146, 144, 158 | |
| the same, `--plain` | calm p99, ms | | 16.1, 17.2, 16.7 | 15.6, 15.1, 17.8 | |
| | p99 from 2 s on, ms | 1.5 × calm | 166, 165, 167 | 16.4, 15.7, 18.6 | 1.1 × calm at most, met |
| `freeze-shim` § | p99 of the worst second, ms | 400 | 1,088, 1,085, 1,143 | 148, 172, 166 | met |
| `lost-replies` § | max behind no other, ms | 1,400 | 1,066, 1,119, 1,081 | 1,165, 1,082, 1,158 | met, but 7% worse than previous |
| `few-lost-replies` § | max behind no other, ms | 1,400 | 3,108, 3,092, 3,095 | 388, 483, 373 | met |
| `billing-down`, 6,000/s § | orders failed | 0 | 24,599, 24,334, 24,983 | 0, 0, 0 | met |
| | doses over 1 s late | 0 | 38,349, 37,880, 38,642 | 0, 0, 0 | met |
| | a dose's delay, p99 and max, ms | | never released | 30 and 153, 25 and 179, 26 and 79 | |
| | last bill after billing's return, s | | 1.2, 1.0, 1.2 | 19.1, 19.4, 18.8 | none is lost |
| | replicas and shims, MiB | | 3,596, 3,615, 3,545 | 1,644, 1,668, 1,597 | |

§ These four rows ran two at a time, which raised the calm p99 beside them to as much as 21 ms for now, and 98 for previous.

While billing is down an order's acknowledgment waits for its bill, so now's acknowledgments have a p99 of 27 to 28 s there. The doses do not wait.

**Stalls.** No second of now's `peak` or `hot-bin` had twice the p99 of the median second. The first second of previous's first `peak` had a p99 of 154, and
that build logs no stalls. In `slow-leader` the slow seconds are those around the start of the fault. The nodes logged stalls of the loop, a sync or the processor of
35 to 42 ms, which is the 40 ms for which the process is stopped, and of a link for 47 to 52 ms, once 103.

```sh
unidose-lab bench peak --duration 15s
unidose-lab bench hot-bin --duration 8s
unidose-lab bench slow-leader --duration 7s    # and again with --plain
unidose-lab bench billing-down freeze-shim lost-replies few-lost-replies --parallel 2
```

## Capacity (now is 5a81e92; EPYC family 25)

Capacity is the highest rate held for 8 s, after 3 s of warm-up, with an added p99 of at most 100 ms. Each round began at the rate that the last had held, and
went up until a rate failed, or down until one held, by at most three steps. Only the replicas' data was on the disk. **The host was busy in the first round (†):**
its wait was 299†, 2.5 and 1.2 s for previous, and 81†, 3.4 and 1.5 s for now. The verdicts go by the other two rounds, which previous's first would flatter.

| layout | target | previous, orders/s | now, orders/s | |
| --- | --- | --- | --- | --- |
| one cell, Go client | 1.5 × previous | under 12,000†, 18,000 or more, 14,000 | 18,000†, 18,000, 18,000 | 1.0 to 1.3 ×, **missed** |
| one cell, a request for each order | 1.2 × previous | the same | 13,000†, 16,000, 16,000 | 0.9 to 1.1 ×, **missed** |
| two cells | 2.5 × previous | 15,000†, 18,000, 18,000 | 26,000†, 31,000, 31,000 | 1.7 ×, **missed** |
| two cells, `--skew 1` | | | 31,000, in one run | |

The steps are coarse: 2,000 or 3,000 orders/s, and 5,000 for now's two cells. Every rate that was tried is below. CPU is in seconds per 1,000 orders.

| build | layout | orders/s | p50, ms | p99, ms | CPU of replicas and shims | driver | stand-ins |
| --- | --- | --- | --- | --- | --- | --- | --- |
| previous | one cell | 12,000 | 55†, 22, – | 123†, 43, – | 0.92†, 0.91, – | 0.22 | 0.24 |
| | | 14,000 | 119†, 28, 27 | 307†, 50, 50 | 0.82†, 0.83, 0.83 | 0.22 | 0.22 |
| | | 16,000 | 314†, 34, 38 | 494†, 66, 118 | 0.76†, 0.78, 0.81 | 0.22 | 0.20 |
| | | 18,000 | 2,844†, 48, 48 | 12,056†, 81, 108 | 0.78†, 0.72, 0.71 | 0.21 | 0.18 |
| | two cells | 15,000 | 34†, 28, – | 75†, 72, – | 0.99†, 1.04, – | 0.31 | 0.20 |
| | | 18,000 | 90†, 41, 36 | 328†, 88, 73 | 0.77†, 0.86, 0.87 | 0.30 | 0.17 |
| | | 21,000 | 282†, 62, 62 | 755†, 141, 175 | 0.67†, 0.74, 0.75 | 0.29 | 0.15 |
| now | one cell | 18,000 | 43†, 38, 40 | 76†, 68, 72 | 0.51†, 0.52, 0.51 | 0.13 | 0.17 |
| | | 21,000 | 179†, 80, 64 | 333†, 162, 107 | 0.43†, 0.43, 0.44 | 0.11 | 0.14 |
| | | 24,000 | 466† | 1,686† | 0.41† | 0.12 | 0.12 |
| | | 27,000 | 668† | 7,379† | 0.40† | 0.15 | 0.11 |
| | `--one-by-one` | 13,000 | 27†, 24, – | 46†, 46, – | 0.85†, 0.85, – | 0.30 | 0.22 |
| | | 16,000 | 218†, 34, 35 | 332†, 63, 67 | 0.62†, 0.73, 0.73 | 0.30 | 0.19 |
| | | 19,000 | 227†, 72, 66 | 343†, 252, 151 | 0.60†, 0.63, 0.61 | 0.30 | 0.16 |
| | | 22,000 | 615† | 3,053† | 0.60† | 0.33 | 0.13 |
| | two cells | 26,000 | 37†, 34, – | 75†, 69, – | 0.58†, 0.61, – | 0.13 | 0.13 |
| | | 31,000 | 60†, 43, 43 | 110†, 79, 78 | 0.48†, 0.51, 0.52 | 0.12 | 0.11 |
| | | 36,000 | 171†, 77, 72 | 309†, 143, 147 | 0.42†, 0.44, 0.44 | 0.11 | 0.10 |
| | two cells, `--skew 1` | 31,000 | 44 | 87 | 0.51 | 0.12 | 0.11 |
| | three cells | 31,000 | 67† | 204† | 0.53† | 0.12 | 0.11 |

At capacity now takes 0.51 CPU-s per 1,000 where previous takes 0.72 to 0.87. That is 0.6 to 0.7 of previous, and the target of a half is **missed**.
Two cells at 36,000/s keep 23 of the 32 cores busy, with the driver and the stand-ins. One cell at 21,000/s keeps only 14 busy.

```sh
flags="--duration 8s --dir /dev/shm --replica-dir /tmp"
unidose-lab bench capacity $flags --rate 18000                                  # previous with --connections 16
unidose-lab bench capacity $flags --rate 16000 --one-by-one --connections 16
unidose-lab bench capacity $flags --rate 31000 --cells 2
unidose-lab bench capacity $flags --rate 18000 --cells 2 --one-by-one --connections 16 --binary ./unidose-previous
```

### What limits one cell (now is c283cd2; the host's wait was 3.2 s at most)

- **The replica's one thread.** In a profile at 21,000/s the busiest replica's loop took 9.75 s of CPU for about 231,000 orders, or 42 µs an order. Of that, applying entries took 7.3 s:
  running programs 3.5 (`pharmacy.dispense` 2.2), `Engine.reply` 1.5, `Engine.admit` 1.1, and `Engine.Expect` 0.7. `program.Understands` took 1.0 and decoding replies 1.0, which may overlap. Writing to sockets took 0.9.
- **Not the disk.** With the replicas' data in memory, 21,000/s had a p99 of 164 ms, and 25,000/s of 551.
- Three more runs at 21,000/s had a p99 of 8,221, 266 and 199 ms. **In the first, 58,107 orders met a 429** and the p50 was 650 ms, on a quiet host, so a cell just past its capacity can fall far behind.
- Three cells are worse than two on this machine: a p99 of 136 ms at 31,000/s, and 680 at 36,000/s, where two cells had 125. One run each.
- The peak, for 10 s: p50 10.4, 10.9, 9.8; p99 15.2, 15.8, 14.3; CPU-s per 1,000 1.91, 1.96, 1.93; **996, 986 and 988 MiB**.

## Overload and a flood (now is dc8f856)

The host's wait was 10.2, 8.1 and 3.4 s for previous, and 2.2, 0.9 and 1.2 s for now. Both ran under now's driver. Capacity stands for 16,000 orders/s for previous, the middle of its two
quiet rounds, and 18,000 for now. A 429 is not resent. *Normal* is an added p99 of at most 100 ms in every later second, and is watched for 20 s.

| row | figure | target | previous | now | |
| --- | --- | --- | --- | --- | --- |
| `overload`: 2 × for 5 s | served, % of capacity | 90 | 26 ‡, 103, 99 | 127, 133, 133 | met |
| | refused with a 429, % of offered | | 14 ‡, 32, 36 | 27, 26, 27 | |
| | neither served nor refused | 0 | 0, 0, 0 | 0, 0, 0 | met |
| | normal again after, s | 2 | not in 20 ‡, not in 20, 14 | 2, 1, 2 | met |
| `overload-10`: 10 × for 3 s | served, % of capacity | 90 | no figures ¶ | 116, 110, 119 | met |
| | refused with a 429, % of offered | | | 80, 81, 80 | |
| | neither served nor refused | 0 | | 0, 0, 0 | met |
| | normal again after, s | 2 | | 15, 3, 2 | **missed** twice |
| | how late the driver sent, p99, ms | | | 2,110, 1,447, 1,433 | |
| `ping-flood`: 6 s, on two cores | calm p99, ms | | 128, 297, 265 | 24.6, 24.6, 30.5 | |
| | the flood's p99, times calm | 2 | 68, 28, 32 | 4.4, 7.0, 4.9 | **missed** |
| | p99 from 2 s into it, ms | | 7,015, 6,511, 6,635 | 34, 36, 37 | 1.2 to 1.5 × calm |
| | orders failed | 0 | 0, 0, 0 | 0, 0, 0 | |

‡ Previous was already past its capacity before the overload in this run.
¶ Each of previous's three runs was stopped unfinished, after 54 to 65 s. Now's took 44 to 46 s, audit included.

The driver cannot send 180,000 orders/s on time, so `overload-10` offered its 540,000 orders over about 4.5 to 5 s, which is 6 or 7 × capacity. Its lateness counts
in the time to be normal again. In the run of 15 s, the p99 was back under 100 ms after 4 s, and one later second had 101.
Now serves more than its capacity under overload, about 23,500 orders/s, because capacity is limited by the wait.

```sh
flags="--warm-up 2s --dir /dev/shm --replica-dir /tmp --rate 18000"
unidose-lab bench overload $flags --duration 5s       # previous: --rate 16000 --one-by-one --connections 16 --binary ./unidose-previous
unidose-lab bench overload-10 $flags --duration 3s
unidose-lab bench ping-flood --warm-up 2s --duration 6s --binary ./two-cores    # a script: exec taskset -c 0,1 unidose "$@"
```

## Pacing the collector (now is 2bf140a; the host's wait was 0.7 s at most)

Fixed settings are not better than the pacing in `memory.go`. Only the replicas and shims got them, through a script given as `--binary`.

| | figure | pacing | `GOGC=400 GOMEMLIMIT=640MiB` |
| --- | --- | --- | --- |
| `peak --duration 8s` | p50, ms | 10.2, 11.4, 10.5 | 10.2, 11.2, 10.1 |
| | p99, ms | 14.8, 17.8, 15.1 | 14.9, 16.7, 15.0 |
| | CPU-s per 1,000 | 1.93, 1.98, 1.98 | 1.89, 2.01, 1.94 |
| | MiB | 941, 950, 940 | 1,105, 1,114, 1,118 |
| `capacity --rate 20000 --duration 7s` | p99, ms | 109, 206, 145 | 135, 345, 155 |
| | MiB | 2,728, 2,705, 2,576 | 3,293, 3,423, 3,304 |

So one cell does not hold 20,000/s on this host either. An earlier try set the variables for the driver too, which then took ten times its CPU at the peak; its figures for the fixed settings are left out.
The peak's memory grows with the run: 940 to 950 MiB after 8 s, 986 to 996 after 10 s, and 1,031 to 1,063 after 15 s, though those are three commits.
