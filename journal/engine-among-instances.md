# The engine among thousands of instances

**Problem.** With a cabinet for each hospital, the national row's engines were full at about 28 µs an order, where 11 to 16 had been measured with one cabinet.
The engine's own benchmark had only one instance of each system, so nothing had shown that. `unidose-lab engine national` is now one of three cells at 130,000 orders a second: 2,033 hospitals, each with its cabinet, and records expiring.

## How we measured

The machine's 32 cores had a load of about 190, so every core was shared with its sibling. That is also how the national row leaves them. We kept the benchmark's entries, and two builds replayed
them at the same time. Their digests were equal. Such pairs differ by up to 5% by chance, so small changes were judged by cachegrind's counts.

## What each change gained

| Change | µs an order, before and after | Gain |
| --- | --- | --: |
| **An instance lies in one piece, which is fetched with its tasks.** Its epoch, health and whereabouts were three more allocations, and its listing and its shim's name were read for each call. A flag says whether any task waits for it, so a reply no longer looks into the queues of its task's other instances. A tick no longer visits every task that has a call out to see whether that is a second attempt: instances count those. | 29.6, 26.5 | 10% |
| **A reply is scanned once,** if its type says that it checks its own text. A task is weighed by differences, and not afresh at each of its eleven changes. A request is asked once for its parents. Shared slices are found by offsets, with no reflection. | 28.6, 27.7 | 3% |
| The compiler's profile, made from these replays | 23.5, 21.5 | 8% |

The first also took a tick's entry from 5.0 ms to 3.8, where any other entry takes 2.2.

**A checkpoint encoded 2,000 epochs on the loop alone,** before it spread the tasks over its helpers. They are now parts like those. The loop's share of a checkpoint fell from 6.4 ms to 4.6, in one pair of runs.

## Where the rest goes

An order takes about 75,000 instructions, and no function has more than 4% of them. On a shared core they run at about four a nanosecond.

| Wrong guess | What showed it |
| --- | --- |
| That the loop waits for its own code. An order misses a 32 KB instruction cache 4,000 times, since no pass of the rules fits it. | Taking a reply does fit, and runs at 4.3 instructions a nanosecond. The passes run at 3.9. So to split passes into stages would gain little. |
| That the processor drops prefetches, since a third of the prefetched reads still show in the profile. | `PREFETCHT1`, `PREFETCHW` and plain reads were all within the noise of `PREFETCHT0`. With none at all, the loop took 16% longer. |
| That the register's lane is a cause of waits. | An order that is not controlled leaves it before it has a position. It costs about 900 instructions, and admission needs it for a full bin. |

So time follows instructions, at about a quarter of a microsecond for each thousand. **The target of 7 µs is missed.** It would take 28,000, of which the replies' JSON, the three calls and the three items in the archive take 24,000 by themselves.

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
