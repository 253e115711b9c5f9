# Prescriptions through HL7 and FHIR

## The problem

Prescriptions existed only at the JSON door, and hospitals send HL7 or FHIR. There one kind of message, an RDE with NW or a request with the intent `order`, already meant "release this now".
None of the options below was measured, so they have reasons and no numbers. A plain order is read with as many allocations as before: 44 or 78 in HL7, and 34 or 152 in FHIR.

## What a new order means

| Option | Why not |
| --- | --- |
| A message is a prescription if its timing recurs, and otherwise a dose as before | A single dose would open a drawer with nobody there, and the nurse's own request would then be `not_prescribed`. Of real orders, 17% are single and 13% have no frequency. |
| The same, but a single dose for later is a prescription | Its meaning would depend on the clock, so a late resend would release it. |
| **A hospital sets `profile`, and every new order of its is then a prescription** | Chosen. One with no timing is refused, so a feed that has not been changed fails aloud. |

That leaves one message with two meanings: a single dose, sent before `profile` was set and again after. So a prescription for one dose first asks whether an order has its id, and is then only that order's resend.
The first build left the other way round open: a replica whose file lacked `profile` released the dose that another had prescribed. To keep `profile` among the cell's keys would close that, at the price of a `settings --apply`.
Instead such a prescription cancels the order with its id before there is one. The log then decides which came first.

## One reading

A prescription is read by the order's own `Draft`, with a short table of the fields whose rule differs. A second reader would have had to repeat the patient, the drug, the units and the free text, which is where earlier doors' bugs were.

- The amount to dispense must still be what one dose needs. Senders put a whole course or a first day's supply there, and only the first would give `max_doses`.
- FHIR's `frequency` and `period` give `every_s`, but not how early a dose may come. With 0, half of a punctual course is `too_soon`. The first idea took `early` from any listed schedule of the same length,
  but TID and Q8H differ in just that. So the numbers are spelt as a name, such as `Q6H`, and looked up.
- With no end, it lasts 366 days. Half of standing orders run until discharge.

## A stop's id may be a dose's

A DC need have only an MSH and an ORC, so it may mean either. It stores the status first, and cancels an order too unless the prescription has terms. A cancelled dose that names no parent so leaves a stopped docket for 366 days.
To cancel first would avoid that, but an order of the JSON door with the same id would then hide the prescription from its stop.

- A JSON status names no patient, and an HL7 one does. Another sender's RL with the same number would have resumed the wrong patient's drug, so a change may carry the patient's numbers, and `merge` checks them.
- A stop with no date is dated 1970, since it is final whatever its date. A hold with none is refused: by MSH-7, its resend would undo the resumption.
- VistA keeps ORC-9 fixed, so its RL would tie with its hold, and lose. An AA shows no state, so that tie is refused.
- An XO that also holds was first read as a hold alone, which would have resumed the old dose. It is now two changes, so that bad terms can't spoil the hold.

## Test messages

`processing_id = "T"` made test messages release real doses. To allow it only beside stand-ins would rest on an operator marking each tunnel as `real`. To answer AA and do nothing would lose every dose of a site that sends T by mistake.
So no door takes one, and `unidose check` is the way to try it. That runs the door's own reading, with a flag that keeps it going after a flaw. A property test holds that the two refuse the same messages.
