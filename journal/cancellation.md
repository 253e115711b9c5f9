# Cancellation

## The problem

A ward could only place orders. In a test, an order was discontinued while it waited for the formulary, and its dose left afterwards.
A cancellation must have one place in the serial order: either no dose ever leaves, or its sender is told that it is too late.
It must also stop an order that has yet to arrive, since the two travel by different replicas and are resent apart.

The engine already knew whether a task can still fail, so a task in flight was easy. The decisions were about the rest.

## Where to keep one that has no task in flight

It must be found by every admission, last for the retention, and move with its hospital. An admission made one read of the disk, of the id's index key, and was to make no more.

| Option | Admission | Expiry and moves | Verdict |
| --- | --- | --- | --- |
| A set in memory | No read | Its own sweep, and its own part of each page. A week of ids is in every checkpoint. | Unbounded memory |
| Keys of its own, with a queue like the trail's | A second read, or a filter to avoid it | Its own cursor in the mover, the pages, the undo and the copy that is made again | The most code, in the part that has had the most bugs |
| A slot among the records, under the id's index key | The same read | Nothing new | Chosen |

Only the last was built. The others were judged by reading what they would touch.

The price is that a slot may hold something that is no record. So the index key's value has a prefix for it, and the three functions that
look a record up by name find nothing. Only the export, which scans slots, has to pass over it by itself.

A rejected or failed order is filed again with its cancellation, as a record is that gains a resend through another door. Clients are shown the same bytes as before.
The copy is kept for a retention from the cancellation. Otherwise a 200 for a record that was about to expire would have spoken for a minute.

Cancellations are bounded as records are: each one that is filed expires an old slot. They are not refused when the cell is full, since that is when orders wait and are worth stopping.
Each takes its sender's share of the replica's queue, so a flood of them can't keep a pharmacist from resolving a doubt.

`BenchmarkAnOrder`, over 150,000 orders, with a counting disk and its replies in a fixed order:

| | Reads of the disk | Allocations an order | Bytes an order |
| --- | --- | --- | --- |
| Before | 346,448 | 33 | 3,345 |
| After | 346,448 | 33 | 3,345 |

The first counts differed by a few hundred reads, and looked like a leak onto the hot path. They differed between two runs of one build too: the benchmark draws latencies at random, and ranges over a map.

## What "too late" means for any application

The first idea was that a rejected task gets 200, and a running one that has had a reply gets 409. That is wrong three ways.

- An empty bin's reply and the cancellation can be in one entry. The task has a reply and has not yet been rejected, so it would get 409 with no dose released.
- An incident may prove that a voided call was performed, and found the bin empty.
- Another application may charge a card and then reject. Its 200 would be false.

So the answer goes by the replies, in the task or in its incidents, and not by the result. A reply's type may say `ChangedNothing`. Without that, every reply counts, which errs toward 409.
Asking `Amend` whether a reply leaves something to count was the other option. It needs no new method, but knows only of histories, so it would call a payment harmless.

A task with two calls out, of which one proves void, makes no new attempt until the other is known. If that was performed, the task can't fail, and is finished.

## Smaller decisions

- A frozen hospital's running orders can still be cancelled, because the move's last page waits for them. Only a cancellation that needs a new slot gets 503.
- The answer shows the cancellation and not the record. The role `ordering` can't read an order whose fields it does not know.
- A wait for a 202 to settle is a read that is tried after each entry. Watching the task's end would have made a 409 wait for billing.
- A cancelled order is counted apart from the failed. It would otherwise have paged, and made `status` say that the cell is failing.
- An id whose record has expired gets 200, though it was dispensed. The cell can't tell it from one that is on its way.

## How it is checked

A quarter of the simulator's runs cancel 40% of their orders. Cancellations at random times seldom found a call out: 114 answers of 202 in 400 seeds, and only 3 such calls that proved void.
So half of them now wait until a replica has the call bound. In 1,600 fresh seeds that gave 3,836 answers of 202, and 31 that settled as void. All passed.
So did 1,800 more with cancellations in every run, which had 184 that settled as void. Five planted bugs are each caught within 7 runs.

The source of chance that picks those runs was searched for, so that no seed which had ever failed plays anything new.

## The review

A second model read the engine for a way to a 200 with a dose that leaves: through a move, a freeze, an undo, a parked task, `total`, a probe, a call that is handed back, a void, an incident and a replay. It found none.
Only a pass makes a call. The one pass that does not ask `heedCancellation`, a tick's, is for a task that can fail and is not woken, which a cancelled task never is. `TestAStoredCancellationOutlastsTheDeadlineAndAFence` was added.

- The simulator excuses a failed order only if its reason is `cancelled` and a client did cancel it. That is as strict as can be.
- The audit took that reason on trust. It now demands a cancellation that was sent before the order was seen to have ended, and refuses a 202 for an order that nobody had sent.
- The table of access demands 403 of every role but the two that may cancel.

It also read the check of the alerts' links, which had moved to `links_test.go`. That passed over a link which named no page or no section, as the old one did not. It now refuses both.

## At the HL7 and FHIR doors

A new order is held to an allow-list, since whatever is overlooked may change the dose. For a cancellation the danger is the other way round: each refusal lets a dose leave. So it is read only for which
order it means, and for whether it is real: a training message cancels nothing. In a message of several orders the cancellations go first, so that none waits behind an order which the cell has no room for.

FHIR's answer repeats the resource that was sent, since its sender may have no right to read the order. [Overrides](override.md) has how a patient's name is compared.
