# Flat tasks

**Problem.** With 50,000 orders in flight, an engine took 25 to 32 µs an order on its loop, and 11 off it. The targets are 10 and 3. A task was 3.2 KB of generated
messages and pointers. The engine followed those one by one, and the collector scanned them all. The profile had no peak, and [tuning](flat-engine.md) had gained a fifth.

**Result.** Together with [one program](one-program.md) and [huge pages](huge-pages.md), the loop went from 31 µs to 17 or 18, and the rest from 11 to 4. **Both targets are missed.**

## The design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is a task? | 1,472 bytes with no pointers: 272 of its own fields, four calls of 128, and 688 for its strings, of which only the used part is fetched. | The prototype's 704 bytes, which had only the calm path. |
| How does it reach its engine? | Through a handle, passed by value: two words for a task, four for a call. So the engine's logic reads as before, and a script that knew the types made most of the change. | Pointer arithmetic from a task to its block. |
| Where are rare fields? | In structs of their own, in a side table. Tasks without any share one blank, which `Verify` checks. | A `wire.Task` as the side table. Reading a flat field from it would compile, and give zero. |
| Where are long values, a fifth call or a third claim? | Beside the task, behind the same accessors. | A second, slow kind of task. |
| How is a task saved? | It is encoded by hand, to the bytes that `Marshal` gives. A test fills every field by reflection, so a new field can't be forgotten. Rare paths decode that to get a copy. | A copy of the slab. Slots differ between replicas, and checkpoints must not. |
| How are tasks kept in order? | A sorted list, whose lines go stale and are dropped together. | A linked list, which can't find a number. A replay puts old numbers back. |
| How is a tenant counted? | Its name is looked up once for each admission, and its tasks keep its slot. | Maps with text keys, which an order used some twenty times. |

## What each change gained

All are `unidose-lab engine small`, in µs of processor time for an order. The machine had 32 cores and a load of 45 to 240. The builds in one block ran side by side on the same
orders, and printed the same hash. **Differences under 5% are noise.**

| Build | On the loop | Off it | Allocations | MiB |
| --- | --- | --- | --: | --- |
| 1875b009, just before | 27.6, 28.0, 30.1 | 6.5, 9.0, 10.5 | 5.3 | 754, 773, 737 |
| **66f1579a, the flat task by itself** | 21.3, 18.8, 21.4 | 4.0, 4.7, 4.8 | 3.1 | 600, 706, 611 |

| Build | On the loop | Off it | Allocations | MiB |
| --- | --- | --- | --: | --- |
| 0ddbc1a5 | 30.3, 31.8, 30.8 | 9.3, 12.6, 12.4 | 9.4 | 777, 768, 764 |
| Flat tasks, one program and huge pages | 18.2, 16.7, 17.3 | 3.7, 5.0, 4.2 | 0.9 | 617, 714, 590 |
| Also neighbours, tenants and free slots prefetched, and all in bursts | 18.6, 18.0, 17.8 | 3.5, 5.5, 4.1 | 0.9 | 604, 659, 580 |
| That, with no prefetch for replies and admissions | 22.3, 22.5, 23.1 | 2.8, 4.8, 4.5 | 0.9 | 621, 689, 581 |
| That, with prefetch and the compiler's `-pgo` | 17.7, 16.5, 18.0 | 3.5, 5.7, 4.4 | 0.9 | 619, 702, 596 |

| Build | On the loop | Of which checkpoints |
| --- | --- | --- |
| Flat tasks, one program and huge pages | 16.8, 17.6, 18.6 | 0.18, 0.17, 0.27 |
| All in bursts | 17.2, 17.6, 18.1 | 0.44, 0.31, 0.40 |
| The same, with plain reads for prefetches | 17.4, 17.7, 17.5 | 0.30, 0.18, 0.13 |
| Bursts, but a task's own lines by themselves | 16.7, 17.3, 18.0 | 0.30, 0.20, 0.25 |
| **The same, with no prefetch of neighbouring tasks or free slots** | 15.9, 17.5, 18.2 | 0.27, 0.17, 0.25 |

A lane now knows which tags it may have, so that a search for another fetches no claim. With `long-charts --in-flight 10000 --stored 1300000`, that and the
bursts took the loop from 29.0 to 24.7, in one pair of runs. Off the loop, that case still takes about 40.

## What failed, and wrong guesses

- **That the layout was most of the cost.** The prototype took 6.7 µs. But it had only the calm path, and this engine also keeps waits, chains, shares, breakers and a digest for each order.
- **That more prefetch is better.** To fetch the task ahead in each lane, and the slots that the next admissions would take, gained nothing. It was deleted.
- **That one tight loop is the best way to prefetch.** It made checkpoints half as slow again. The time in prefetches fell, and came back at the first read of each line. We think that
  the processor drops a prefetch when its queue is full. We read no counter that could show it.
- **That a slab's arithmetic mattered.** To find a block by counting bits had 6% of the samples. A table of pages then had as many, with pages of 32 or of 1,024. So the samples
  most likely belong to the read just before.
- **`-pgo`** gained about 4%, at the price of a profile in the repository and a slower build. It was left out.
- **One needless write** of a zero gave every task its rare parts. Every answer was right, and the loop was no faster than before. A test now holds that.
- **A second machine with nothing else on it** was no steadier. One build took 18.5 to 28 µs there in six runs, since its host was busy.

## How we know that it decides the same

The benchmark's hashes are those of 0ddbc1a5, for `tiny` and `small`. [The oracle](oracle.md) agreed on 250 seeds against builds with the old task, and on 300 between two flat ones.
The 24 planted bugs whose lines were rewritten, or that depend on a restored task, were all caught. A resend or a late reply now reads a copy of a task in flight. What that costs in a failover was not measured.

## What is left

These rough shares are from one profile with 15,000 in flight. A real cell at 12,000 orders a second, with its small entries, had the same shape.

| Part | Share of the loop |
| --- | --: |
| The rules, their JSON, and the archive | 33% |
| Admission: the checks of its backlog, the survey of its lanes, its token | 16% |
| Prefetch | 14% |
| The steps of the three passes, and running them | 14% |
| Binding calls: ids, hashes, counts and votes | 8% |
| Reading sections, and taking replies | 8% |
| Ending a task, encoding its record, and checkpoints | 7% |

Apart from the prefetch, the profile still has no peak. An admission can't prefetch its lanes far ahead, because their names come from the rules. What might still help is less work:
to resume the rules without repeating their steps, and to judge a backlog once for each entry. The second would change which orders are refused.

**A checkpoint still stops the loop for every task in flight.** One thread encodes 50,000 in 40 to 60 ms at best, and took about twice that before. A replica spreads that over up to six.
A slab does not shrink, so a cell keeps 1.5 KB for each task of its busiest moment until it restarts. One that was never busy has 47 KB of them.
