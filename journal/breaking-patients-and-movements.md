# Breaking patients and movements

## The problem

Links, discharges, movements and the ledger had only their authors' tests. An independent model read the contract's §5 first, and then played each sentence against real processes.
It read the code too, and most of what it found was guessed there and then shown by a client. It also wrote the fixes, so no second model has read those.

| Played | What held |
| --- | --- |
| Every kind, member and status through JSON, under `lanes` and `total` | All but the table below |
| Twelve returns at once, at five replicas, of a dose of five | Five credits |
| Fifteen removals that race their orders, 20 ms apart | Eight were that dose and seven cancelled it. Each patient had one dose. |
| Fifteen links that race an order | No second dose |
| The cabinet paused, and each other system killed. The formulary stayed away for 35 s, and the leader was killed meanwhile. | Each removal counted, and each call was made once. |
| A move there and back, with a credit parked, five senders reporting, and the new cell's leader killed | Doses, links, discharges, accounts, the ledger and events |
| A backup with calls owed, nine later movements, the loss of every disk, and `unfence` | No call was repeated. The doses and counts came back as they were. |
| ADT, OMS^O05, Patient, Encounter and MedicationDispense | All but N2833 and N2835 |

## What broke

| Id | What a client saw | The fix |
| --- | --- | --- |
| N2830 | A dose was returned under a linked id. After an unlink it counted whole again. | The negative line goes under the dose's own id, which the plan now claims. |
| N2831 | Five removals in an hour were all returned, and the next order was `too_soon`. | A course kept its last four times, and the oldest stood for those before it. It now keeps all within its gap too. |
| N2832 | The ledger with `from` did not mark a skip at a bin's first release. A report for each day missed each one across midnight. | It reads back to each bin's last release. |
| N2833 | An HL7 or FHIR removal that named an override was refused, for a `prescription` that it never gave. | One door had half of that rule. It is now in the shared operation. |
| N2834 | A mapping with no `{kind}` got movements refused. | See below. |
| N2835 | An undated hold got AA `no_order` if its id had been cancelled, and the prescription with that id stayed active. | It is refused, as it is with no cancellation. |
| N2836 | With the formulary away, a link or a discharge got 202 behind a return, though no cabinet call was out. | Neither waits for a fact. |
| N2837 | After a restore, a resent movement's incident came under a new event id. | The id goes by the movement and the kind, and not by the admission. |
| N2838 | A removal gave one id for its order and its prescription. An unrelated order had that id, and the dose counted under no prescription. | It counts under the one that it names, unless the order has its own. `audit` had the same rule, and changed with it. |

Each has a test in `internal/core/engine/facts_test.go`, `pharmacy/ledger_test.go` or `pharmacy/fhir/prescription_test.go`.

## A mapping with no kind

A return must never be sent as a dispense, and the contract rejects no movement.

| Option | Why not |
| --- | --- |
| Refuse it, as [N2800](bugs/N2800-mapping-drops-a-movements-kind.md) did | An HL7 sender drops what gets AE. The dose then counts toward no limit, and the entry is missing all the same. |
| Hold the call until the mapping is mended | It holds its bin's lane, so one return stops that bin's controlled orders. |
| Send a removal anyway | The register would get a release with no `remaining`. It would help no return. |
| Tell the rules at admission | One that came before the shim connected would still need a person. |
| **Leave the call out when its turn comes, and raise an incident** | Chosen. A call is bound only to an open epoch, so the cell then has the word of the very shim that would send it. |

The cost is that mending the mapping does not bring those calls back. A person enters them, from the incidents or the ledger.

## How far back the ledger reads

A fixed day before `from` would bound the cost, but a controlled drug's bin is often idle for longer. So the scan goes on until each bin of the page has a release, and stops there.
A bin's first release in the retention makes that page read the whole retention. That was not timed on a large hospital.
Lines that are admitted just outside the time may have positions inside it. They are now passed over in their places, or they would show as false skips.

## Planted bugs

Four are hunted with the ward's workload: a dose returned twice, a movement that does not wait for its order, an order that does not wait for a linked id's, and a discharge that spares a late order. Each was caught within the first seven seeds.

## Left as it is

- `/doses` answers 503 while the formulary is away and a return waits for the price of a removal.
- FHIR's `MedicationDispense?prescription=` lists only the orders under the prescription's own patient id. It lacks removals, and the orders of a linked id.
- A return of a removal from the lost time makes no credit, since that has no price. It raises `unknown_price`.
- An A03 or A40 whose time is only a day gets AE, and changes nothing.
- A `DELETE` has no date, so one that is sent again after a new link undoes that too.

## A test that raced

The test of a mended mapping failed twice on crowded cores. It placed an order just after killing billing's shim, and the bill was bound to the dead shim's epoch. With no `settle` it rightly stayed in doubt.
The test now waits until the new shim holds an epoch. It checks no less.
