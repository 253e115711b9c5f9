# A test of the clients and connectors, at a0470668

All of it ran on the unchanged programs, as separate processes. Each find has a script, has been repeated, and holds with `--control`. N3024 needs the examples, as the other cases of chains do.

| Id | What happens | It takes |
| --- | --- | --- |
| N3028 | A course's stop gets 200 or AA, and its doses leave. | Plain use |
| N3026 | A discontinued course goes on, once the order with its number has dispensed. | Plain use |
| N3020 | Events and `forward` tell of one dose as two. | A wrong resolution that `reconcile` mends |
| N3024 | A caller takes a callee's `unexplained` for a reply: a charged purchase is `unpaid`. | A callee's restore |
| N3022 | FHIR's searches omit removals, and a linked id's orders. | Plain use |
| N3023 | CE is the last word on a message whose dose left. | Plain use |
| N3025 | `forward` gives the filler's number as the placer's, and drops namespaces. | Plain use |
| N3021 | An extra dose has no event. | A wrong resolution, and a cabinet that corrects itself |
| N3027 | An `mllp` ACK with an ERR passes for a bill (K59). | A system that contradicts itself |

## Loads that found nothing

| Load | Faults | Checked |
| --- | --- | --- |
| A chain, whose callee has two cells: 1,964 purchases in two runs | 47 kills, pauses and stops at both services, whole cells among them. The second run had 16 moves at the callee. | One charge and one parcel for each shipped purchase, and none for any other. No doubt or incident was left. |
| Events: 1,112 orders and overrides, with cancellations, in two cells with a retention of 25 s | Kills and pauses of up to three replicas and of shims, kills of `forward`, and 35 moves, some killed or undone | Readers that change replica at each page got one true event for each order, and no 410. `forward` delivered all of its hospital's. |
| The earlier load of HL7 and FHIR, with a new seed: 2,194 orders | 16 faults, moves among them | Its own checker: no wrong answer. |

These also held: a course's stop against overrides, links and namespaces, the cancellation of a resource as it was served, and replies with CR LF on a stream.

**Only read:** the Go client's resends, hedges and feed, the stream door, REST mappings, the `http` pool, and the reading of units, texts and times. The Go client ran only inside `forward` and the chain's shim.

## Leads

Seen once, with no script:
- A hold of a course's own order gets AA and stops its waiting doses, but a later dose leaves with no resumption. That is by design in `stopsChild`, and no page says so.
- A dose that is `basedOn` a `urn:uuid:` reference leaves after the 200 for the request with that identifier.
- A dose is admitted with an ORC-8 that no cancellation can name, such as one with a space.
- An id was first cancelled for another patient. A JSON cancellation of it then gets 200, and a dose of that course leaves.

Only read:
- After a restore, an extra dose that was told as an incident may be told again as `released`, under another id (see N3020).
- A receiver whose AE has an empty MSA-2 blocks `forward` for good.
- `forward`, or an idle Go client, that has never heard of a new cell can't find its hospital once the old cell is retired.
- An `mllp` reply's NM ignores further components and OBX-6's unit.

Not played: a callee's 429, a caller with two cells, a change of token under a chain's load, and REST or OAuth under faults.
