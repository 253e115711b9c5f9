# One program for all tasks

**Problem.** Each task had its own `Program`: the decoded request, the plan and the decoded replies. That was about a kilobyte of pointers, cold at every pass and followed by every collection.
[Flat tasks](flat-engine.md) could have no such thing. An order also made nine allocations, most of them outside its task.

Figures are µs an order from profiles of `unidose-lab engine`, on 32 cores with a load of 50 to 175. They wander by a tenth or more, so only those from one row compare.
Every build printed the same hash of calls and records as the one before it.

**Chosen.** An engine has one program. A pass decodes the request again from the task's bytes, which takes 0.1 µs for the pharmacy.
For JSON that came to 2.8 µs a payment. So such a request is kept by its task's slot, which took it to 2.0 or less, and spares one that is not plain a great deal more.

The engine's memory goes from one task to the next, but Go's strings must never change, and rules may keep one, as in a table that saves them work. So all that they are
given is first copied into an arena, whose chunks are never used again. That costs 0.4 µs and 360 bytes of garbage an order. To lend the task's own bytes would save that,
and would make `once` unsafe in a way that no test of an application could show.

## Replies

An order's replies are needed six times: three to check them, and three in passes.

| Where a decoded reply is kept | µs | |
| --- | --: | --- |
| In the task's own program, as before | 2.8 | And 0.7 to look for its references, which was a cache miss. |
| The latest 128 of each call, found by their bytes | 2.7 | The lookups cost what they saved. |
| Nowhere | 2.2 | |
| By the task's slot | 2.1 | Each store and read waited for the page tables: see [huge pages](huge-pages.md). |
| **The same, fetched with the task, on huge pages** | 1.5 | It also decodes a reply that is not plain only once. |

A reply that decodes itself is still scanned twice, since the library can't know that its method checks it. The first scan takes 0.25 µs an order.
Scanning by index and eight bytes at a time took the formulary's reply from 281 to 195 ns, at best of three. That is less than we hoped: its texts are short, and the time is in finding the names.

## The rest, each by itself

| Change | Before | After |
| --- | --: | --: |
| Adding a dose: no allocation for its key or value, and its heads are fetched sixteen at a time | 1.4 | 0.56, and 0.39 on huge pages |
| The lookup of a new id: filters are fetched in a burst, with the index's heads | 2.4 in all prefetches | 2.1 |
| Allocations: lanes' names, tags, entries and notes use the arena or the stack | 9.4 an order | 0.9, with flat tasks |

[The archive's entry](archive.md#smaller-things) had tried linking sixteen items at a time, and gave it up because lookups then lost what appends gained. Now the waiting items' hashes lie in two cache lines, which a lookup scans.

The benchmark used to take a whole view for each read, where a replica takes only the archive's. That had added 1.7 µs to a payment, and about nothing to an order.

## Where it ended

0ddbc1a5 ran in turn with a build that has flat tasks, all of this, [reading ahead](reading-ahead.md) and [huge pages](huge-pages.md). Each pair printed the same hash.
The first two rows are from the busy machine. The others ran side by side on a 32-core machine that did nothing else. A *few* is `--in-flight 10000`, with 1.3 or 2 million stored.

| `unidose-lab engine` | On the loop, before | After | Off it, before | After |
| --- | --- | --- | --- | --- |
| `steady`, busy | 30.1, 32.0, 30.2 | 18.1, 17.4, 18.5 | 11.7, 13.6, 12.4 | 4.2, 4.8, 4.8 |
| `long-charts`, few, busy | 47.5, 54.1, 44.1 | 22.8, 24.7, 23.4 | 32.0, 35.9, 30.0 | 35.3, 40.1, 38.4 |
| `small` | 24.7, 25.6, 26.9 | 21.7, 20.7, 19.7 | 8.7, 7.4, 9.3 | 4.1, 3.3, 2.9 |
| `small long-ids` | 25.5, 26.0, 26.8 | 21.3, 20.0, 19.4 | 9.2, 9.4, 9.8 | 4.5, 3.5, 3.5 |
| `steady`, few | 26.7, 26.5, 25.2 | 21.9, 21.4, 21.3 | 4.8, 4.0, 4.5 | 4.0, 3.4, 3.7 |
| `long-charts`, few | 40.6, 39.6, 40.8 | 25.1, 24.4, 24.5 | 29.0, 28.2, 29.4 | 34.6, 33.5, 34.2 |
| `cold`, few | 27.1, 26.8, 27.2 | 21.8, 21.8, 22.3 | 7.0, 5.0, 5.7 | 5.5, 4.6, 6.1 |
| Payments | 31.9, 31.1, 35.9 | 32.1, 28.7, 32.0 | 10.6, 9.4, 11.4 | 11.7, 11.4, 12.0 |

`cold` stalled the loop for 0.67, 0.62 and 1.20 µs an order before, and for 0.26, 0.22 and 0.35 after, which is about what a warm run does.

**The quiet machine shows a gain of a fifth on the loop, where the busy one shows two fifths.** The new build was slower there than on the busy machine, and its six runs together took 64 s by the wall, not 42.
We did not find out why. On the busy machine the wall's time fell too. One guess is that the engine now outruns the process that feeds it, sleeps after each entry, and wakes on another idle core
with cold caches. To pin its thread would test that. Another is that the host made huge pages dear there. Their gain was measured only on the busy machine.

**10 µs is missed, and no one thing is left to blame.** In the busy machine's profile no function has more than 0.9 µs of its own, and that one is `memmove`. About 5.5 of the 18 are outside the task:
replies 1.1, appends 0.9, a pass's copies and request 0.8, the new id 0.8, the plan 0.5, the chart 0.5, and the rest of the rules about 1.
A real cell at 12,000 orders a second spent about 24 µs in each engine, with a profile as even. Its entries have a tenth as many orders as the benchmark's, so fewer waits overlap.
