# Which orders a cancellation means

**Problem.** Under [the first rule](names-of-an-order.md), whatever had a cancellation's id hid every other order from it. A dead order hid its replacement ([N968](bugs/N968-cancellation-stops-at-a-held-order.md)), and a new record hid the cancellations that it replaced ([N969](bugs/N969-order-erases-an-early-cancellation.md)).
The service chose when to look further, and the engine chose again for an order that came later.

**The rule.** A cancellation means every order that shares a name with it and that it matches. The order under its own id stands in for a namesake, unless that is its successor.
`engine/meant.go` decides this whichever came first.

| Option | Why not, or why |
| --- | --- |
| Stop every match. | A FHIR dose may carry the last dose's id. The cancellation of either would stop both, or be too late for the wrong one. |
| Go on past any order that has ended with no dose. | A message with a DC and its replacement's NW is sent again after AR. Its DC would then stop its own NW. |
| Compare times of admission. | A hold's signature does not say when it became a cancellation, and many commands share a millisecond. |
| Let a surer match take the cancellation. | Built, and taken out: see [N1302](bugs/N1302-fillers-number-stops-a-placers-order.md). |
| **Note a successor as it is admitted.** | Chosen. The first real cancellation closes the list, so a repeat means just what the first did. |

The receipt says whether there are namesakes to stop, so a plain cancellation makes no more trips than before. All are stored before any is waited for.

**How it is held.** `TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving` knows only which dose each message is about. It draws orders, resends, holds, cancellations and outcomes for three doses whose numbers overlap.

**What no rule can tell.** After a DC that has met its order, an order with a new id and the same filler's number may be an overtaken replacement or a new prescription. It is placed, as [N1011](bugs/N1011-spent-cancellation-stops-later-doses.md) decided.
Nor can a repeat be told from a second withdrawal with the same numbers. So a message that withdraws by a filler's number alone, and places a new order with that number, stops that order if it is sent again. Its sender is told so.
And a next dose of the same drug that bears a failed order's id looks like that dose, placed and dated anew. The first's cancellation stops it too, and its sender is told so.
