# Events

**Problem.** An EHR learnt that a dose had left only from its ACK, or by polling a whole cell's export. Both wait for billing. Events had to be per hospital,
prompt, never skipped through moves and restores, and nearly free for the engine, which is the bottleneck.

## Where they are kept

| Option | Why not, or why |
| --- | --- |
| Read them from the records | Free, but a record is filed only after billing, which takes 20 to 200 ms and may hang for hours. |
| Small items among the records | Every reader of slots (export, `reconcile`, moves, expiry) would have had to learn to pass over half of them. |
| A third log in the archive | The cleanest, but a new kind of file for manifests, snapshots, backups, mending and conversion. |
| **A group for each tenant among the histories' entries** | Chosen. One append that reads nothing. Checkpoints, backups, mending and expiry needed no change. |

Only the last was built. An event has its request, so a page reads no record. A task has exactly one: when it commits changes, or else when it ends.
So the rules gained no step, and `App.Event` only names the kind as it is read. A movement will be one more name there.

The price is that the entries' log has twice the items, so a chart's lookup has twice as many segments' filters to pass.

`unidose-lab engine steady --in-flight 10000 --stored 250000 --orders 200000`, one run each, side by side on a machine with over twice as many busy threads as cores:

| For each order | Without | With |
| --- | --- | --- |
| The engine's loop | 38.5 µs | 39.1 µs |
| Allocations | 1.59 | 1.59 |
| Bytes written | 413 | 531 |

Those times are three times a quiet machine's, so the profile says more: the event is 0.09 s of the 7.8 s that the engine spent on entries, or 1.2%.
The disk is the real cost, at 28% more, since entries are not compressed. A third log could compress them.

## Cursors

Numbering each tenant's events, and carrying them in a move's pages, would give exact cursors. It needs a counter for each tenant in every checkpoint,
and a fourth cursor in the pages, in the mover and in each way that a restored cell is given a tenant again. A cursor by time guesses at two cells' clocks.

Instead a task remembers its event's *origin*: history, stay, slot and time. A cell tells again of any task that it is brought. A cursor has a slot, which only its own stay uses,
and the origin up to which its reader has had everything. The next cell reads from its own beginning, and passes over only what that proves. Anything else is repeated, such as every incident.
The first page after a move therefore reads all of the tenant's kept events once.

A tenant's *history* is its cells' incarnations, mixed so that a move keeps it and any restore changes it. A cursor of another history gets 410, in whichever cell.

The simulator gives each tenant two followers, one of them far behind, and demands an event for every record and incident at the end. Its first 600 seeds found:

- two skips, [N2320](bugs/N2320-copy-from-a-lost-history-is-skipped.md) and [N2321](bugs/N2321-overridden-order-moves-without-its-event.md). I had argued that both were impossible;
- a needless 410 (7710017), when old entries that a move had brought expired just after a fresh cursor. A 410 now also needs the cursor's time to be past the retention;
- two faults of its own (7710002 and others like it, 7720192, 7720234). It asked cells that had no placement, and so served every tenant.

Later seeds found three more skips, N2322 to N2324. So the design rests on three claims, and each skip broke one:

| Claim | Broken by | What holds it now |
| --- | --- | --- |
| A cell has the event of every record that it has | N2321, N2322, N2324 | One function ends a task, and it tells. One files a record that was brought, and it tells again. |
| No two events share an origin | N2320, N2322, and the first fix of N2324 | An origin names its history, and an event told behind a fence has none. The simulator looks in every cell's log, so no follower has to be at the right place. |
| An event after a cursor is dated after it | N2323, [N2325](bugs/N2325-cursor-dated-by-faster-clocks.md) | Only the clocks. |

## Numbering, the design that is not built

This would end N2325 and [N2463](bugs/N2463-events-out-of-order-after-a-move.md). Nothing in it has been measured.

- A tenant's *feed* is a list, numbered from 1, with a random name. A cursor is a name and a number, and perhaps a slot as a hint of where to seek.
- A reader gets 410 if the name differs, or if the next event kept is not the next number. With none kept, the feed's count says whether any is gone. No date or origin is compared.
- The count is one increment for each order, in the tenant's memory that the task already points to, and is saved with each checkpoint. An idle tenant's must outlive that memory and all of its events.
- A move's pages carry the events in order, by a fourth cursor, and the last page waits for it. The destination takes only the next number of the same feed, so an undone move or an earlier stay leaves a prefix that the next move goes on from.
  Under another name, or past a gap that has expired, it notes the slot and begins again. Readers never look before that slot.
- A parked task needs only a mark that it has been told of. `Origin`, `pass`, `GoneMS` and three of a task's four fields go.
- To lift a fence renames the feed of each tenant that the cell owns, and keeps its numbers. A restored cell's feed of any other tenant is void, and is copied anew.

**What it does not mend.** Records are merged and a feed is replaced, so a cell can have a record that its feed lacks: one that an unfinished move brought from a history since lost (N2320), or one that a restored cell ended itself
and that outlasts the true one (N2324). A restored destination may also know more than the cell that gives it the tenant again. So numbering alone would have prevented neither skip.
On a receipt the cell must append the event of each record that it holds and that no page of this feed brought. That needs a mark on each such record, and a bounded scan. It is the hard part, and should be designed first.
Events that a replay rebuilds would still come in the order of their positions, since the logs have no better one.

## Waiting

The export polls through the log every 50 ms, which thousands of readers could not. A reader now passes through the log once. One *lookout* for each replica reads the end of the entries,
and stirs only the readers whose tenants it sees. Each then makes its own confirmed read. The engine knows of no reader.

The first lookout looked every 5 ms, and stirred only once its look was confirmed. Now it looks when the engine has news, and stirs at once.
These are single runs of 20 s on that same machine. The delay is from an order's ACK to its event, for a drug that needs no billing.

| | Five replicas' CPU | Delay: median, p90, worst |
| --- | --- | --- |
| Idle | 9.5 s | |
| 3,000 readers connect and wait, first lookout (its idle run took 11.5 s) | 24.6 s | 8, 20, 189 ms |
| The same, now | 14.9 s | 9, 22, 31 ms |
| 3,000 orders a second for 15 s | 68 s | |
| The same, with 3,000 readers, of whom 140 are busy: 35,000 pages | 106 s | 6, 26, 264 ms |

A reader that is always busy still costs a request for each page. At the national peak that is the limit, and it was not measured.

## The trail

An entry for each event read would have been a write to the table for each order. An entry for each page is nearly the same, since a reader that keeps up gets one event a page.
So an entry stands for all of a tenant's events that are dated in one minute. It may name an order of that minute which the reader did not get, and never omits one that it did.

## Forward

To drop a refused event loses a dose's news, and to retry it for ever blocks every later one. `forward` sets it aside, in the file with its cursor, and goes on.
A redirect is a refusal, since a client that follows one may turn its PUT into a GET, and take that 200 for success.
