# One place for each change

Links were put back in time. A link tried to come before the orders that waited, so that they would be checked with it, and `lastSettled` guessed how far back it could go. To be right, it would have had to know every answer that had been given, reads and new terms among them. B134 to B139 were each something that it did not know.

## Options

| | |
| --- | --- |
| Teach `lastSettled` more | It would need a record of every read. Not built. |
| Give a waiting order a new position | Records have shown the old one, and under `total` it is the admission. Not built. |
| Cancel the orders that go by former links | It is safe, but a merge of two ids would fail a nurse's order. Not built. |
| **Give links the rule of terms** | A change comes after every position that has been given. Built. |

A task's standing follows each change until the task takes its position, and never afterwards. A change is unsettled while an earlier task that goes by other links holds its claims. `subjects.Readers` finds such tasks after an unlink. It follows from the tasks in flight, so it is not saved.

A discharge still cancels an earlier order, since a failure fits any place. After an unlink it cancels the other id's order only if that is under the discharged patient's prescription.

For reads, the first plan was to keep the links with the request as it entered the log. Moving the read up to the last change of its links is simpler, and needs nothing of the replica.

## What it costs

An order that waits with a position is no longer checked against a new link, so its dose can leave. The link gets 202 until then, and says so. That lasts for one cabinet call as a rule, for up to the deadline in an outage, and for as long as a call is in doubt.

A prescription can't be read while a movement under it waits. An order of an id that has no links pays nothing.

## The checks

The serial run took each task's links from its record, and the audit took a link that overlapped an order as "maybe", for each order alone. Now each link keeps its position, and its answers show that. Both checks hold every order to that one place, and work out the links from what clients sent. The audit does the same for reads, and holds each 200 against the doses that left later.

With the old rules put back, 27 of 300 fresh seeds of a ward failed, and none of the same 300 with the new. Most of the 27 only show that the rule has changed: an order took a link from after its position. The unit tests have the harmful histories.

The audit lost two allowances, for a total that changed when an order read again, and for links that differed between the check and the release.

An independent model of whole stays, given dated unlinks, found a serial order for each of 531 on real processes, amid moves and a hanging cabinet. One run under `total` with every fault gave no verdict: after a crash of five its driver, which also relays the outside systems, slowed to a tenth, and the cause was not established. At under a third of the rate the same seed ran to its end, with no complaint about a link.

## A wrong guess

The first test of N3000 passed without its fix. The order that should have been ahead stood aside, so it took the later position.
