# An independent model's test of one key, and of cancellations

It tried [the rule](one-key.md) on real processes, and held each answer against the cabinet's log.

## What held

- **Under faults.** Eight senders placed 1,474 orders in JSON, on streams, in HL7 and in FHIR, with resends and racing cancellations, and stopped 201 courses. Meanwhile two cells were converted from ecc3a521,
  both leaders were killed twice while the cabinet hung, its shim was killed, three hospitals moved out and back, and one changed both its keys during a move.
  No dose left twice or after a success of its cancellation, and nobody was refused but for the change of key. A second run after N2020, with courses named by other numbers, held too.
- **A backup of format 12 with second numbers,** restored by this build. Unchanged resends got their records. Those that had gained or lost a number were refused, and so were their cancellations.
- The earlier cases of the doors and of cancellations, with B106, B112 and B113.

Not tried: records of format 7, and a change of key under a fence. The Go client was tried only through `unidose cancel`.

## What broke

[N2020](bugs/N2020-course-by-another-name.md) is fixed. [N2021](bugs/N2021-course-comes-only-with-a-resend.md) is open.

## What was judged right

| Case | Why |
| --- | --- |
| A cancellation of the number in a dose's ORC-4 or `groupIdentifier` does not stop it | It names an order, and a group is none. The cancellation of a refused first order would stop the group's other drugs. |
| From HL7 2.7 on, a free id gets a bare AA | The AA does not say that no dose ever left, and a date past the retention is refused. |
| FHIR is served where the HL7 key is not ORC-2 | The contract promises that. One order through both doors can then have two ids and two doses, as it can through the JSON door. |
| A JSON cancellation has no date | The contract gives it none, and its answer has `unknown`. |

## What courses cost

This is by reading: the engine's test rig took 21 ms an order, which hid the difference. An order with no course pays no lookup and no slot.
Each name of a course costs seven lookups, four of them for its overrides, and a slot that lists the course's doses in flight.

A course can only stop a dose, and never places or finds an order. One guess is left: where the key is not ORC-2 and ORC-8 lacks it, the placer's number is taken for the id too.

## Replaced tests

No fault test or rule of the checker changed, but for the wording of P113. The test of interleavings keeps its 200 seeds of 20 steps, and asserts one dose at most and none after a success. The ported B10 only adds the key.
