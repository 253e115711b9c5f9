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

## Cursors by dates, the first design

Numbering each tenant's events, and carrying them in a move's pages, would give exact cursors. It needs a counter for each tenant in every checkpoint,
and a fourth cursor in the pages, in the mover and in each way that a restored cell is given a tenant again. A cursor by time guesses at two cells' clocks.

Instead a task remembered its event's *origin*: history, stay, slot and time. A cell told again of any task that it was brought. A cursor had a slot, which only its own stay used,
and the origin up to which its reader had had everything. The next cell read from its own beginning, and passed over only what that proved. Anything else was repeated, such as every incident.

A tenant's *history* was its cells' incarnations, mixed so that a move kept it and any restore changed it. A cursor of another history got 410, and so did one dated before the retention.

The simulator gives each tenant two followers, one of them far behind, and demands an event for every record and incident at the end. Its first 600 seeds found:

- two skips, [N2320](bugs/N2320-copy-from-a-lost-history-is-skipped.md) and [N2321](bugs/N2321-overridden-order-moves-without-its-event.md). I had argued that both were impossible;
- a needless 410 (7710017), when old entries that a move had brought expired just after a fresh cursor. A 410 now also needs the cursor's time to be past the retention;
- two faults of its own (7710002 and others like it, 7720192, 7720234). It asked cells that had no placement, and so served every tenant.

Later seeds found three more skips, N2322 to N2324. So the design rested on three claims, and each skip broke one:

| Claim | Broken by | What was to hold it |
| --- | --- | --- |
| A cell has the event of every record that it has | N2321, N2322, N2324 | One function ends a task, and it tells. One files a record that was brought, and it tells again. |
| No two events share an origin | N2320, N2322, and the first fix of N2324 | An origin names its history, and an event told behind a fence has none. The simulator looks in every cell's log, so no follower has to be at the right place. |
| An event after a cursor is dated after it | N2323, [N2325](bugs/N2325-cursor-dated-by-faster-clocks.md) | Only the clocks. |

## One slot for each log, the design that is built

The last claim was false, and [N2463](bugs/N2463-events-out-of-order-after-a-move.md) showed that a cell which tells again from records loses the order. So pages had to carry the events themselves.
The hard part is that records are *merged*. A cell keeps those that an unfinished move brought from a history since lost (N2320), and those that it ended itself after a restore (N2324).

| Option | Why not, or why |
| --- | --- |
| Number each tenant's feed from 1, and have a move replace it | A replaced feed lacks the events of those merged records. The receipt would need a mark on each and a scan with no bound. And each tenant's count is in every checkpoint. |
| The same, but append a feed that does not continue the cell's own, and rename the result | The next cell does not know the new name either. Each move then gives 410, and doubles the feed. To know what a name covers takes one number for each ancestor, which is the last option. |
| Start every cursor again after a move | Right, and trivial. An EHR would get a week of repeats at each move that `balance` makes. |
| An order's record is its event | A `released` is due before billing, and so before the record, for every order that has a price. Only the others would gain, and a reader would merge two logs that expire apart. |
| **Merge events as records are merged** | Chosen. It is a version vector. |

- An event is known by the *log* and the slot in which it was first told. A log is a cell's entries between two restores. A cell stores neither with its own events, so a restore renames them all at once, and it need not know where the lost history forked.
- A page has the source's events in its order, and has tasks only once those have reached the end. The destination appends the ones beyond the highest slot that it has had of their log, and never takes one back. So it has had the event of each of its records, whatever became of any move.
- A cursor is the highest slot that its reader has had of each log. What is *gone* has the same form. A reader gets 410 if it is below that in any log, or names a log that the cell has not heard of.
- Dates decide only what expires. What has expired is then known by its slots. An era notes its last event, and a tenant that has moved notes a *run* for each stay, and for each era's copies. Other tenants have no state at all.

Nothing is told again, so a task keeps only its event's date, for the trail. Each reader's first page after a move still reads the tenant's kept events once.

Three thoughts were wrong, and were dropped before they were built:

- *A cursor's slot in a cell's log can say where to seek there.* A reader who began elsewhere takes what is gone there as had, and would have jumped over older copies that this cell still keeps. The place to seek is kept apart, and only its own log uses it.
- *A cursor that is ahead of the cell proves a restore.* A frozen source still serves readers after its last page. To be ahead is harmless, since later events have later slots.
- *A stay's events end where the tenant left.* That is after the last page too, so every returning reader would have had 410. A run ends at its last event. A tenant's first did not, which was [N2790](bugs/N2790-cursor-refused-for-a-neighbours-slots.md).

**What a restore costs.** The restored cell's events have a new name. So the next move between it and a cell that has them under the old one repeats them. If some have expired by then, a reader gets one 410, even if the hospital was elsewhere during the restore.
A cursor grows by about 17 characters for each log. Events that a replay rebuilds come in the order of their positions, since the action logs have no better one.

An order costs a little less: 475 bytes written against 480, in `unidose-lab engine steady --in-flight 10000 --stored 250000 --orders 100000`. The loop took 28.9 µs against 31.0, in one run each on a busy machine, which shows only that it is no slower.
The event is still an item of its own, of about 115 bytes, and most of that is its request. A move's pages now carry those bytes too.

**The simulator** now lists each event as it first appears in any cell. With no restore, each follower must get exactly that list, with no gap, repeat or change of order, through any moves and expiry. After a restore it must get each history's events in their order.
That second check was wrong twice, and the product was not. It took a fenced cell for its lost history (5300063 and six more of 600), and a replay can tell the very same event in another place (5310048).
It excuses one thing more than before: that 410 after a restore and a move.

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
