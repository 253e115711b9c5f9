# Where the time goes

The main job is `unidose-lab bench national --cabinets 6100 --skew 1`: 130,000 orders a second from 6,100 hospitals, each with its own cabinet.
These runs had one virtual machine of 32 cores (AMD EPYC) that ran nothing else, TLS, real syncs, the compiler's profile and a clean audit.
They add `--retention 6s --warm-up 1s --duration 6s --dir /dev/shm --replica-dir /tmp --profile DIR`, and each ran once. The benchmark prints every figure below.

## At 539c751f

| | Full size, three cells | 70,000/s, three cells | 70,000/s, two cells | The limit |
| --- | --: | --: | --: | --: |
| Served a second | **64,000** | all | all | 400,000 |
| Added wait, p50 and p99, ms | half are refused | 93, 174 | 147, 238 | 5 |
| **Each phase,** p50 and p99, ms | | | | |
| Sent, to the formulary's call | 111, 618 | 22, 51 | 34, 79 | 1.3 |
| Its reply, to the cabinet's call | 78, 299 | 25, 55 | 38, 70 | 1.3 |
| Its reply, to billing's call | 70, 353 | 23, 55 | 37, 71 | 1.3 |
| The last reply, to the answer | 76, 297 | 24, 84 | 42, 104 | 1.3 |
| **CPU for an order,** µs | 379 | 343 | 289 | 80 |
| Computing: five engines; five stores | 130; 25 | 122; 18 | 113; 16 | 15; 5 |
| Computing: replicas' and shims' cores; the door; TLS | 38; 21; 9 | 39; 14; 9 | 28; 12; 7 | 4 in all |
| Sending; receiving | 16; 6 | 18; 7 | 13; 5 | 16 with the next |
| Sleeping and waking | 21 | 20 | 14 | |
| The log's writes and syncs | 9 | 13 | 6 | 7 |
| The collector, Go's monitor and the rest | 28 | 21 | 15 | |
| The driver; the stand-ins | 34; 42 | 19; 44 | 17; 43 | 10; 23 |
| **Waiting** | | | | |
| Cores in programs; in the kernel; idle; stolen | 17; 6; 6; 2.3 | 17; 6; 7; 0.8 | 15; 5; 11; 1.0 | |
| Threads that are ready and have no core, on average | 29 | 17 | 8 | 0 |
| An engine is in a job, %; a job's ms | 81; 11 | 73; 4.3 | 88; 10 | |
| A log is in a write, %; a write's ms | 30; 2.8 | 45; 2.1 | 25; 2.0 | 0.7 |
| **The slowest 1%** of those served | | | | |
| Held with others, % | 92 | 86 | 88 | |
| Most of those were held | before admission | after the last reply | at both | |
| Alone in a lane, % | 8 | 14 | 12 | |

**The limit** is counted from what a small C program measured on such a machine, and from the prototypes. An order needs five runs of an engine at 3 µs, and each entry 42 messages and five syncs, on a beat of 2 ms in three cells.
Calls to different cabinets can't share a write, which makes 7 µs in the shim and 12 in the stand-in. That is 47 µs in the nodes and 33 in the tools, so 32 cores could serve 400,000 a second. The least wait is 22 hops and four syncs.

**The machine is busy, so each process must do less.** It takes four times the limit, and no part is under twice its own. Three things make the wait:

- An engine has one thread, which is in a job three quarters of the time. Each phase waits for the beat, for the job before, and for its own.
- Threads wait for a core while seven cores are idle. An engine is off its core for a fifth of its job.
- The slowest orders are not those in lanes. They are held together, mostly between their last reply and their answer.

**It is no regression.** The speed work once measured 172 to 183 µs on other hosts. That work (0362f96c) ran here in turn with this build. It took 337, 286 and 265 µs in the nodes, against 303, 280 and 230, and refused orders in all three runs.

## At 9a85c130

This build has another kind of prefetch, which was later taken out, and [two small changes to the path](path-at-full-size.md). It did not run in turn with the one above, and its host stole under 0.2 cores. **So most of the difference may be the host's.**

| | Full size, three cells | 70,000/s, three cells | 70,000/s, two cells | 30,000/s, two cells |
| --- | --: | --: | --: | --: |
| Served a second | **78,900** | all | all | all |
| Added wait, p50 and p99, ms | two fifths are refused | 56, 97 | 89, 165 | 30, 56 |
| **Each phase,** p50 and p99, ms | | | | |
| Sent, to the formulary's call | 119, 620 | 14, 32 | 21, 45 | 8, 18 |
| Its reply, to the cabinet's call | 80, 273 | 15, 36 | 23, 50 | 8, 17 |
| Its reply, to billing's call | 75, 268 | 14, 37 | 22, 51 | 7, 17 |
| The last reply, to the answer | 71, 250 | 14, 41 | 24, 72 | 7, 21 |
| **CPU for an order,** µs | 338 | 353 | 285 | 530 |
| Of which the nodes | 270 | 289 | 226 | 425 |
| Computing: five engines; five stores | 123; 25 | 117; 17 | 107; 15 | 124; 28 |
| Computing: replicas' and shims' cores; the door; TLS | 35; 17; 7 | 46; 14; 9 | 32; 12; 6 | 75; 15; 16 |
| Sending; receiving | 14; 6 | 22; 8 | 14; 6 | 37; 14 |
| Sleeping and waking | 15 | 23 | 14 | 45 |
| The log's writes and syncs | 8 | 15 | 8 | 32 |
| The collector, Go's monitor and the rest | 19 | 20 | 12 | 40 |
| The driver; the stand-ins | 29; 40 | 19; 45 | 17; 42 | 33; 72 |
| **Waiting** | | | | |
| Cores in programs; in the kernel; idle | 19; 7; 5 | 17; 7; 7 | 15; 5; 11 | 10; 6; 15 |
| Threads that are ready and have no core, on average | 26 | 15 | 9 | 8 |
| An engine is in a job, %; a job's ms | 86; 13 | 66; 2.4 | 84; 5.7 | 45; 1.1 |
| A log is in a write, %; a write's ms | 23; 2.1 | 48; 1.6 | 29; 1.4 | 51; 1.3 |
| **The slowest 1%** of those served | | | | |
| Held with others, % | 95 | 70 | 87 | 78 |
| Most of those were held | before admission | after the last reply | after the last reply | after the last reply |
| Alone in a lane, % | 5 | 30 | 13 | 22 |

No run lasted the target's 60 s.

## What stands in the way

1. **The sum of the work.** This machine keeps at most 26 cores busy, which is 200 µs for each of 130,000 orders. They take 338. Even with engines and stores at the prototype's 39 µs they would take 229.
2. **One engine's thread carries 35,000 a second.** Two cells serve at most 71,000, with ten cores idle. A third cell adds 50 µs of path to each order at that rate, so a quicker engine also makes the path cheaper, by needing fewer cells.
3. **The path is thirteen parts of 2 to 22 µs.** About half of it is paid for each entry or turn. To halve that takes fewer messages for an entry, of which there are about 44, and 20 of them votes. One process for a machine's shims would cut those. It was not built.
4. **The cabinets cost 50 µs,** in their shims and their stand-in, and half of that is the kernel's. Few of their calls can share a packet.
5. **Threads wait for a core while cores are idle,** even at 30,000 a second. That is why a phase takes 7 ms there. [Its cause is not known](path-at-full-size.md#the-idle-cores).
6. **The last phase has the longest tail.** We think that is because a call needs any three engines, and an answer needs the leader's own. That was not traced.
