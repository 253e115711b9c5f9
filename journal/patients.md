# Patients: links and discharges

## The problem

After a merge the two numbers had two daily limits, and a cancellation with the surviving number was refused while its dose left. Half of all standing orders run until about discharge, and nothing stopped them.
A link changes what an order must wait for, and the plan, which names its lanes, is made from the request alone.

## How an order finds its other ids

Only the last was built, so the others have reasons and no numbers.

| Option | Why not |
| --- | --- |
| The door rewrites the patient to one id of the group | It races the link, rewrites records, and can't be undone. |
| Every order claims a docket of its patient | A third claim moves each prescribed order out of its flat layout, and every plain order pays a read of the disk. It would still lack the other ids' lanes. |
| Lanes are named by the group's least id | Each link must move the tasks in flight between lanes. After an unlink, an order that goes by the old link has lost the lane that it must wait in. |
| **A task keeps its standing, stays in its own lane, and follows earlier tasks in the others'** | Chosen. |

Each id has a docket with the whole group's ids and latest cut-off, so an order reads one key. Dockets already move, expire and are backed up.
The state lists the hospitals that have ever had one, and the others read nothing.

## Where a link comes in the serial order

The first idea was that of prescriptions: an order goes by the links at its position. Then a link gets 202 for as long as any order waits for a cabinet that is away, and that dose leaves unchecked.
The second was that every waiting order reads again. But if order 5 waits, and order 6 was answered before the link was sent, no place for the link gives both results.

So the link comes after the last position at which a task of those ids has acted or been answered. Orders after that read again. One before it keeps its links, and the link is unsettled until it lets go.
That is more than the contract's "while a call is out", in that one case, and it makes a 200 true by construction: no task in flight goes by other links.

## Discharges

A discharge writes to no prescription. The rules hold a prescription's earliest start against its patient's latest cut-off, so one that arrives later is stopped too, and no index by patient is needed.

- An unlink leaves the cut-off with both ids. Otherwise it would revive prescriptions after a 200 had shown them stopped.
- A cut-off is kept for 366 days, the longest course. Terms that come after it could outlast that, so they store the stop.
- Links are kept for good. One that lapsed would silently give a patient two limits. One id may be named by 64, and a patient may have 32 ids.

## What it costs

`unidose-lab engine tiny` with 50,000 stored, before and after, on a crowded machine. Its orders use no link, discharge or movement.

| | Before | After |
| --- | --- | --- |
| CPU on the loop for an order, in three runs | 25.8, 29.8, 27.6 µs | 34.3, 27.7, 28.0 µs |
| Allocations | 4.6 | 4.6 |
| Bytes written, and of log | 486, 342 | 486, 342 |

Both print the same hash. The runs are too noisy to show a few percent, but a profile gives the look at the list 0.25%. The cost to a hospital that has links was not measured.

## Left as it is

- A hospital that has any link or discharge pays one read of the disk for each order, on the engine's loop, with no reading ahead.
- Two cancellations of an id that has no order are compared without links. The second may be refused, and the first stands.
- The estimate of a new order's wait counts only its own id's lane.
