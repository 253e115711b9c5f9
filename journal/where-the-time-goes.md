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
