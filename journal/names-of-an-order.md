# The names of an order

**Problem.** An order has several names: a placer's number, a filler's, the number that a former naming gave it, and its sender's names. Only the id was in the log. The doors made up for that with reads before an order and after a cancellation, each with a comparison of its own.
Three independent tests in a row each found another input that one of those missed: [B10](bugs/B10-fillers-number-becomes-the-id.md), [N866](bugs/N866-cancellation-that-gained-a-number.md), [N873](bugs/N873-cancellation-lacks-a-number.md), [N874](bugs/N874-cancellation-meets-an-older-name.md), [N868](bugs/N868-cancellation-through-another-door.md) and [N870](bugs/N870-reworded-assigner-defeats-a-cancellation.md).

**The rule.** Every name is claimed in the log. The engine finds all who share a name (`engine/alias.go`), and `pharmacy/identity.go` alone says whether they are one order.

## Where a name is kept

| Option | Why not, or why |
| --- | --- |
| More reads at the doors. | Nothing leads from a second number to an order, and a read and an admission are two steps. |
| Store a cancellation under each of its numbers. | That takes those ids. Where a placer and a filler both count upward, an innocent order would be refused for each. |
| A stored value of the rules, keyed by the name. | The rules stay at version 0, and a stored value never expires. |
| Search the patient's records. | A cancellation need name no patient, and every admission would read a week's records. |
| One item of the archive for each claim. | It needs no read to add one. But a move copies only the newest item under a name, and a number that all orders share would have no bound. |
| **One entry for each name, with the 16 newest ids that bear it.** | Chosen. It is filed as an early cancellation is, so expiry, moves and backups needed no change. |

A cancellation is first stored under its own id, which claims its names. Only then are its namesakes read, and each is cancelled by its own id. Whatever is admitted later meets the claim, so the steps need not be one. That also works below library 2, for the namesakes that need no entry.

## When two messages are about one order

- One's id must be among the other's numbers. Two doses of a prescription share a second number, and are two.
- A number has a kind: its HL7 field, or its FHIR type. A message that has another number of the kind of an order's id is not about that order, if the number that they share is of two kinds. My first sketch compared only values, and let the cancellation of `1|2` stop the order `2|3`.
- Two orders are one only if all else agrees too, and, if the shared number is of two kinds, one has every number of the other.
- A sender is compared by the surest name that both sides give.

I weighed comparing a FHIR cancellation's `authoredOn` where only a second number ties it to an order, to tell it from the next dose's. But a sender may date a cancellation anew, and it would then get 200 while its dose left.
So the early cancellation of a next dose, which carries the first dose's whole id as another identifier, answers for the first dose too.

## When there is nothing to compare

A bare HL7 cancellation of a FHIR order has the same bytes whether it is honest or another sender's. To refuse it lets a cancelled dose leave, which was N870. To take it loses another's dose, which was N868. Each earlier fix had traded one for the other.
But the cell has seen what tells them apart: the other sender's own order, which it refused as taken. The name's entry now keeps up to four such *rivals*. A cancellation that only may be the order's, and surely is a rival's, is refused.
What no rule can tell is another sender's cancellation that says nothing comparable and arrives before its own order. It stops the order that has the number, whose sender is told so.

## What a test of it found

An independent model raced 2,100 orders and their cancellations through ten leaders' deaths and 38 moves, and the claims held. But it found eight faults in the comparisons and in the life of an early cancellation, N1006 to N1013, six of them new.
Three had one cause: I had made a rule for overlapping counters stricter than that case needs.

## Cost

- Each admission looks up one more name in the archive's filters.
- An order with a second number that could be its id takes one more slot for each, of about 70 bytes. If that number has a record or an entry, the engine reads it, with no read ahead.
- Each HL7 or FHIR order stores its numbers and its assigner's names: about 15 bytes more than its id, in the usual case.
- An HL7 or FHIR cancellation that meets no order makes one more read.
- The claims wait for `upgrade`. Until then a door asks the same code by a read, which finds only orders by their ids.
- An order from before `upgrade` has claimed nothing, and a hold from then is not marked as one.
- A restore rebuilds an order from the cabinet's log, which has only its id. Its other numbers are claimed again by its first resend.
