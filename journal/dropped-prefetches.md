# Prefetches that were dropped

**Problem.** An order took about 22 µs of an engine's loop, five times over, against a target of 7. [The last attempt](engine-among-instances.md) found a flat profile, and took time to follow instructions.

## How we measured

We kept the entries of `unidose-lab engine national --stored 400000`, and builds replayed them from the same store. Their votes, receipts and records were the same bytes.
The machine (AMD EPYC, Zen 4, virtual) was shared, and **one build took from 13 to 27 µs as its neighbours came and went.** So only pairs that ran at the same time mean anything.
Pairs on two cores differ by about 7% by chance. Those on one core differ by about 2%.

We then put each function's time, by `perf`, beside its instructions, by cachegrind. About a third of the time was in lines that wait for memory, though nearly all of it had been prefetched.

## The cause

A C program prefetched some random lines of 32 MB, waited for 500 ns, and read them one after another. These are ns for each read.

| Lines in the burst | 8 | 64 | 256 | 1,024 |
| --- | --: | --: | --: | --: |
| `PREFETCHT0` | 6 | 47 | 73 | 71 |
| `PREFETCHT2` | 5 | 7 | 7 | 8 |
| Plain reads, which themselves take 17 to 39 | 1 | 4 | 5 | 8 |

A line that was not fetched takes 175. The third cache is no help: even 8 MB takes 147.
**The processor has room for about 20 misses of its first cache, and drops the prefetches that come on top.** Those into the second cache seemed to wait their turn.

**Wrong guess: that `PREFETCHT2` is the cure.** It gained at once, and was in the code for an hour. Then the machine grew busier, and the same pairs turned round.

| µs on the loop | `PREFETCHT0` | `PREFETCHT2` |
| --- | --- | --- |
| A load of about 40, on two cores | 22.4, 23.7 | **18.2, 21.5** |
| A load of about 200, on one core | **26.2, 25.8, 26.6, 23.5** | 27.5, 27.9, 27.4, 25.2 |
| The same, on two cores | **27.1, 27.6** | 29.3, 30.7 |

The C program showed why. On the busy machine the processor mostly ignored prefetches into the second cache altogether. These are ns to fetch and then to read one of 256 lines, in three runs.

| `PREFETCHT0` | `PREFETCHT2` | Both | Plain reads |
| --- | --- | --- | --- |
| 55, 57, 64 | 178, 171, 69 | 71, 73, 45 | **21, 24, 22** |

We take that for a throttle when memory is busy. So the code has `PREFETCHT0` again.

**In real cells none of the three differs.** A 32-core machine that ran nothing else played `unidose-lab bench national --cabinets 6100 --skew 1 --rate 65000 --retention 4s --warm-up 1s --duration 5s --profile DIR` with each in turn, at e9c23e4f.

| | `PREFETCHT0` | `PREFETCHT2` | Plain reads in bursts |
| --- | --- | --- | --- |
| All engines' CPU in a run, s | 85.6, 78.9, 79.9 | 78.6, 81.0, 80.8 | 78.8, 82.9, 81.4 |
| The nodes' µs an order | 304, 303, 299 | 299, 307, 302 | 299, 288, 303 |

Replies took 59% of those engines, with the passes that they woke, admissions 26%, other commands 4% and ticks 3%. Checkpoints' writing added a tenth. Other processors were not measured.

## What each change gained

| Change | Before, after | Gain |
| --- | --- | --: |
| **The copy of a reply is known without decoding its task.** A change of leader brings one for each reply that was on its way. In a starved cell they took a twelfth of the engine. | 10.6, 2.7 µs for a copy; 18 allocations, 1 | |
| A ring knows its first due tick, so a tick no longer reads every call that is out. Two more prefetches, one less, and fewer samples for the heap's profile. | 17.5, 17.2 µs | 2%, or noise |
| With those: a call's standing in two bytes, and the order passed by its address | 79,800 and 78,400 instructions; 27.1, 27.0 µs | under 2% |

These, and the options below, were measured with `PREFETCHT2`.

## What failed, or was not kept

| Option | Result |
| --- | --- |
| **A pipeline in place of bursts** (`scout.patch`). While one item is applied, each of the next six is taken a step further. | 19.0 and 20.4 µs, beside 19.3 and 20.1. The waits moved into the prefetches. A lone one waits for its page to be found, and only those of a burst overlap. |
| Plain reads in place of a burst's prefetches | 22.3 beside 23.5, in one pair under the profiler. Some fetched lines were missed all the same. |
| **Fewer checkpoints while 4,096 or more tasks are in flight** (`spaced-checkpoints.patch`, which has no test). A checkpoint encodes, hashes and compresses every task in flight: about 1.3 µs an order off the loop, and four times that if a backlog is four times as deep. | Not run. A replica that returns is a witness only of its last checkpoint. [The guarantees](../docs/guarantees.md) say that this can be 2 s old, and it would be 5. A restart would replay more too. |
| Stages beside the loop, for decoding before it and filing after it | Not built. By the profile they could take 22% off the loop, and would add CPU. More cells lift the same limit, and CPU is what a machine lacks. |
| Keeping a call's id with its task, and an index for events that leaves out their names | Not built. Each is about 1%, by the profile. |

## Where the rest goes

These are shares of the loop with `PREFETCHT2`, scaled to 22 µs.

| Part | µs |
| --- | --: |
| Three passes of the rules, of which three calls with their votes take 2.5, reading the chart 1.5, and the dose and its event 1.4 | 8.8 |
| Admission, with its plan and its lanes | 5.5 |
| Three replies, of which their JSON takes 1.2 | 3.0 |
| Ending a task, and filing its record | 2.1 |
| Prefetching for replies | 1.4 |
| Ticks, and the rest | 1.2 |

About 1.3 of that is the first touch of memory, since the heap still grows in so short a run.

**The target of 7 µs is missed, and we found no kind of work whose removal would reach it.** No function has 3% of the instructions but the copying of memory. Each of three other things would need its own round:

- Fewer engines. A replica that only took checkpoints from its peers would cost about a fifth as much. But it must replay a second or two before it can vote, so a lost zone would stop the cell for that long.
- Rules that go on from where they stopped. That saves at most the first half of one pass, or about 1 µs, and needs another API.
- Fewer features on an order's path. The prototype that took 6.7 µs had far fewer.
