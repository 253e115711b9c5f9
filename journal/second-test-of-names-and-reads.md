# A test of the fixes to orders' names and cancellations

An independent model read these fixes and tried to break them on real processes. It used the builds from 9f2bff10 to b3f6e350, and the doors' later commits before they were merged, from "Allow for a sender's clock after a restore" on.
Each find passes with its trigger left out.

## Finds

"New" means that 6b4191c7 was run, and does not have it.

| | What happens | New |
| --- | --- | --- |
| 1 | A FHIR cancellation gets 200 and its dose leaves, if it has gained or lost a number that has another assigner. Only the id's assigner is kept. | Yes, if gained |
| 2 | A FHIR resend that gains one number and drops another is dispensed twice, though it carries the first's id. | Yes |
| 3 | A FHIR cancellation whose URL names the filler's number takes that id. Another patient's later order is refused as taken. | Yes |
| 4 | An order is held and then discontinued. Its resend with one more number is dispensed, since the hold's mark stays. | No |
| 5 | A cancellation by a second number, once it has met its order, cancels later doses with that number. It does so even if it was refused as too late. | Yes |
| 6 | One HL7 message with no offset that waited an hour in a queue is taken for a time zone. After a restore, that sender's cancelled order is dispensed. | Yes |
| 7 | A cancellation made after a change of naming cancels a new order by its former name. | Yes |
| 8 | After a restore, an MSH-7 that is four minutes fast gets a rightly dated new order refused. | Yes |
| 9 | In the library, rules that commit after a declined call make their next call despite a cancellation's 202. It was fixed in 2e518775, and that fix held in four shapes of rules. | No |
| 11 | A second early cancellation under one id gets AA and is not kept, so its dose leaves. | No |
| 12 | A renumbered FHIR resource is refused as the same order. As a cancellation it gets 200, and the dose leaves. | Yes |
| 13 | The lost time moves with a hospital, and its senders' clocks do not. So N884 returns after a move. | No |

Number 10 is only a lead, since it needed a build with a false clock. A name's entry that expires during a step of all clocks gets a right order refused once they are mended, as in N710.

## What held

- **Races.** 1,200 orders each had four concurrent messages: orders and cancellations, with and without the placer's number. The leader was killed 10 times. Another 900 were sent across 38 runs of `move`. No dose was doubled, and no answer disagreed with the cabinet's log.
- **Moves.** Other numbers, early cancellations and rivals held through four moves to and fro, in 220 checks. A former naming held through a move.
- **Hidden entries.** No list, FHIR search, export or trail showed a name's entry. A read, cancellation or override of one gets 400.
- **Expiry.** With a retention of 20 s, a renumbered resend went from taken to too old in 14 tries, and was never placed. All 14 new orders were. A repeated cancellation renewed its other number.
- **Restores.** A backup kept the entries. For senders 0, 5, 8 and 10 hours behind, a cancelled order was refused, a dispensed one got AA, and a new one was placed.
- **Upgrade.** A cell of two new and three old replicas served orders, overrides and cancellations, and then upgraded.
- **Overrides.** A cancellation by a second number bars an override, stops a waiting one, and is too late for a dispensed one. An override is read by its escaped FHIR id.
- **Doses of one prescription.** Of 22 with one second number, four were cancelled early. The other 18 were placed.
- **FHIR's search of a patient.** 626 searches among 270 running orders showed no dose twice, missed no acknowledged one, and never failed.
- **Empty parameters.** Six empty FHIR parameters got 400. Seven of the earlier release's commands still worked against new replicas.
- **HL7.** First messages of 24 to 100 KB were placed, also with a letter cut by the end of the head. A bad token counted once. Three spellings of a sender's ACK counted as no refusal. A cell that named orders by MSH-10 took the new build, and knew a resend.

## Smaller things

- An order from before `upgrade` is dispensed again if its resend, after it, has lost the number that was its id. One that was held before it can't be resumed with both numbers after it.
- After a restore has rebuilt an order, a cancellation by its second number gets AA, though the dose left.
- A cancellation by the filler's number from another MSH-3 gets AA, and the dose leaves. So does one by the number of a held order that has been placed anew. Both follow the documented rule.
- A sender whose amended order was refused as taken at the HL7 door can no longer cancel its JSON order there, though it names the same patient. That is documented too.
- A cancellation whose id is the second number of 16 other patients' orders gets `other_order`.
- After a restore, new orders were refused from a sender 3.5 hours behind. So were those dated to the minute, after a fence of a few seconds.
- An ACK that is a connection's first message is still a refusal.
- `load --cells ""` is taken, since only plain text flags are checked for being empty.
- A task that is parked after a declined call gets 202 for its cancellation until the system is back. It then fails as it should.

## The changed tests

| Test | Verdict |
| --- | --- |
| The outside checker's "taken" | Looser, and rightly so. It needs a cancellation that named another patient and was sent first, and a 200. An admitted order that never ends is still reported. |
| Its excuses for failures | As strict for the old faults. The new fault excuses only its own hospitals. |
| Its trail, its restored orders and its FHIR search | Each is stricter. |
| Its reading of the nodes' logs | As strict in the old scenarios. After any dispute it overlooks "was outvoted" at every node for the whole run. It could do so only at the replicas that were made to dissent. |
| The serial checker's calls of a failed task | Looser, as N960 needs, and only for `cancelled` after a reply that changed nothing. It allows that at libraries 0 and 1 too, which do not need it. |
| The query's parameters, the FHIR cancellation that gained a number, and the count of slots | As strict, or stricter. |
| The planted bug "cancelled, and released anyway" | The same bug, by reading. |
| N868's case | Narrower, with a sound reason. The case that was given up is documented. |
| The rows of `wouldDouble` | **Less strict.** The row for a failed order with an incident has no successor. With that case broken on purpose, no test of the engine, the pharmacy or its two doors noticed. The rows for rebuilt orders are covered. |

## Leads

- Summer time that begins between a backup and a lost order should have the effect of find 6.
- Find 7 should also show where a site's `hospital` has changed.
- A name's entry is dated at admission, and may expire before the record of an order that waited long for billing.
- Not tried: long first messages under a flood, the cost of entries at peak load, the library's cancellation across a restore, and the fixes for bare end dates and for a newcomer to a restored cell.
