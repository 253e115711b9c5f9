# The engine among thousands of instances

**Problem.** With a cabinet for each hospital, the national row's engines were full at about 28 µs an order, where 11 to 16 had been measured with one cabinet.
The engine's own benchmark had only one instance of each system, so nothing had shown that. `unidose-lab engine national` is now one of three cells at 130,000 orders a second: 2,033 hospitals, each with its cabinet, and records expiring.

## How we measured

The machine's 32 cores had a load of about 190. We kept the benchmark's entries, and two builds replayed
them at the same time. Their digests were equal. Such pairs differ by up to 5% by chance, so the 3% below is as much by cachegrind's counts as by the clock. Pairs that share one core agree far better.

## What each change gained

| Change | µs an order, before and after | Gain |
| --- | --- | --: |
| **An instance lies in one piece, which is fetched with its tasks.** Its epoch, health and whereabouts were three more allocations, and its listing and its shim's name were read for each call. A flag says whether any task waits for it, so a reply no longer looks into the queues of its task's other instances. A tick no longer visits every task that has a call out to see whether that is a second attempt: instances count those. | 29.6, 26.5 | 10% |
| **A reply is scanned once,** if its type says that it checks its own text. A task is weighed by differences, and not afresh at each of its eleven changes. A request is asked once for its parents. Shared slices are found by offsets, with no reflection. | 28.6, 27.7 | 3% |
| The compiler's profile, made from these replays | 23.5, 21.5 | 8% |

The first also took a tick's entry from 5.0 ms to 3.8, where any other entry takes 2.2.

**A checkpoint encoded 2,000 epochs on the loop alone,** before it spread the tasks over its helpers. They are now parts like those. The loop's share of a checkpoint fell from 6.4 ms to 4.6, in one pair of runs.

## On a quiet machine

These compare 9ab31402 with f6982a69, which has the first two changes. Neither had the compiler's profile, and the host stole 0.3 cores.

| | Before | After |
| --- | --- | --- |
| `engine national --stored 400000`, one run each: µs on the loop; off it | 23.2; 4.5 | 21.1; 4.5 |
| A real cell at 38,000 a second with 2,033 cabinets, three runs in turn: the nodes' µs | 254, 208, 225 | 248, 259, 200 |
| Its added p99, ms | infinite in all three | infinite, infinite, 200 |

**So a real cell showed no gain beyond its noise, and its engines are still full near 40,000 a second.** In a profiled run the engine had 70% of a replica's time, and writing checkpoints 7%, of which half was compression.

## Where the rest goes

An order takes about 75,000 instructions, and no function has more than 4% of them. They run at about four a nanosecond, on a quiet machine too. SipHash, in the same profile, runs at twelve.

| Wrong guess | What showed it |
| --- | --- |
| That the program's code needs huge pages. | Collapsing most of it into them changed nothing: 24.8 and 24.9 µs. |
| That the processor drops prefetches, since a third of the prefetched reads still show in the profile. | `PREFETCHT1`, `PREFETCHW` and plain reads were all within the noise of `PREFETCHT0`. With none at all, the loop took 16% longer. [The guess was right](dropped-prefetches.md), and noise hid it. |
| That the register's lane is a cause of waits. | An order that is not controlled leaves it before it has a position. It costs about 900 instructions, and admission needs it for a full bin. |

**The loop may be waiting for its own code.** By cachegrind an order misses a 32 KB instruction cache 4,000 times, since no pass of the rules fits it. The evidence is mixed. Taking a reply does fit, and runs at 4.3
instructions a nanosecond, where the passes run at 3.9. But when a run's ended tasks were encoded in one loop, filed in a second and removed in a third, the whole loop took 2.5% less, and 1.9% less in a tidier form. That is a fifth or more of that step.
It was not kept, since it leaves tasks half ended for so little. To do the same for votes, for the dose and its event, and for admission is the next thing to try.

Until then, time follows instructions, at about a quarter of a microsecond for each thousand. **The target of 7 µs is missed.** It would take 28,000, of which the replies' JSON, the three calls and the three items in the archive take 24,000 by themselves.

| Part | Thousands of instructions |
| --- | --: |
| Three calls: their checks, JSON, ids, hashes and votes | 10 |
| Three replies: JSON 5, and the breaker, the quiz and the digest | 12 |
| Entering and leaving the rules three times, and the rules themselves | 9 |
| Admission's checks, and the plan | 7 |
| Three lanes | 6 |
| Encoding a record, a dose and an event, and filing them | 9 |
| Looking for the id, and reading the chart | 4 |
| Counting calls by instance and tenant | 3 |
| Prefetch | 4 |

These are sums of functions' own counts, sorted by hand. They leave out copying and the runtime.
