# Movements, and the ledger

## The problem

A cabinet could not report a removal, a return or waste. About 4.5% of real orders are removals, and so is every dose of an outage. None counted toward a limit.
A movement needs a position, calls made once, deferral, an event and a record, as an order does. But it must never fail, must count before any system answers, and depends on another order's record.

## What a movement is

Only the last was built.

| Option | Why not |
| --- | --- |
| A revision of a docket, and a task for its calls | Two commands, so a crash between them loses the credit or the dose. |
| An ordinary task with a long deadline | It fails when the formulary is away, and takes its position only after that has answered. |
| **A task that is admitted as committed, with its position** | Chosen. Every rule that spares a task which has acted already spares it. |

The library calls it a fact. Its id ends in `~m`, so the tools that read only action logs know one too.

- The rules change the chart first, and ask the formulary afterwards. That is the reverse of an order.
- A return is a negative line, dated as its dose. The two then leave the window together, and nothing is rewritten.
- What is left of a dose can't be read from the chart, since a return may come after 24 hours. It is in a docket that only movements write, so orders pay nothing.
- A return does not name its dose's prescription, and a plan must claim that. So the rules are shown the named request at admission. A lookup at the door would have raced the order.
- `Earlier` first waited until the named task's rules had run to their end. That is not saved, so a replica that restarted in a halt could have gone otherwise. It now waits for the saved state: no claims held, and no lookup open.

## After a restore

No log has enough to rebuild a movement: billing's line has no time, and the register's no order. So the replay passes over a lost one's lines, and its resend makes no call at all and raises an incident.
A movement that is older than the retention is treated alike. To refuse it would lose a fact, and to call might credit it twice.

## Incidents that clients can cause

2,048 open incidents halt a cell, which is right for proof against a system. Unwitnessed waste must not, so the rules' own are counted apart. They lie in memory and need a bound, and a movement can't be refused, so the oldest of the most crowded hospital is dropped.

## The ledger

A history for each bin would make pages cheap, and cost every order a second entry. It is made from the records instead: each page scans those of its time, and keeps two pages. Its cursor carries the bin's last count, so a skip shows across pages.
We had no real cabinet. One's count may leave out returns, which often go to a box of their own, and the stand-in's leaves out all movements. So a release skips only if none of those explains it.

## Do the checkers bite?

The first 200 seeds of `sim --ward` under both checks failed 6 times, and each time the audit was wrong.

- Three overrides got 409 after a removal had named their rejected order. The contract has a removal cancel it. The audit now allows that, and forbids such an override's dose.
- Three returns were admitted before the removal that they named, which then turned out to be an order's dose. The audit had gone straight to the order. It now wants the removal first, for either verdict.

One of the next 100 found an order waiting behind another patient id's bad reply. The ids were linked, which the simulator's check of who may wait for whom did not know.

## Choices where the contract is silent

- A second removal that names the same order is a dose of its own. The cabinet has opened twice.
- The formulary's request has `kind` too.
- A vendor's mapping that lacks `{kind}` still serves orders, since every mapping of today lacks it. Its hospitals' movements are refused: see [N2800](bugs/N2800-mapping-drops-a-movements-kind.md).
