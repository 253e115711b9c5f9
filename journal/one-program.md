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
