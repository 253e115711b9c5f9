# What a number names

Orders and prescriptions have separate ids, but a cabinet or an EHR has one field for both, and two senders' counters overlap. Only orders had a guard for that.
A stop was up to four commands: it tried the prescription, then the order, and could be refused after one had written. A removal, and the reader of its event, each guessed from the bare number.
B148 to B155 and B191 all came of that.

The rule is now that a number means an order or a prescription only if the message's patient, drug and namespace fit. It is decided once, and all later code reads the answer.

## A stop

`identity.Number.Resolve` is given all that the cell has under the id, and returns what is meant. The engine has weighed the prescription's change by then, and has written nothing.

| Option | Verdict |
| --- | --- |
| Keep the commands, and read first | A read and a write race, and the JSON door went round them. |
| One table for both kinds of id | It would refuse honest orders wherever counters overlap, and every stored id would have to be converted. |
| **One command with both parts** | Chosen. The doors' own logic, about 100 lines, is gone. |

These cases had no obvious answer.

- **It fits both.** A sure match of the sender wins. Otherwise one patient's are both stopped, and two patients' get a refusal.
- **Another sender, with no namespace.** That refuses an order's cancellation, but not a prescription's: a pharmacy holds what the ward has prescribed.
- **The JSON door's cancellation of a prescription's id.** To stop the prescription could stop another patient's, since that route names nobody. To store the cancellation and refuse would be a refusal that writes.
  So it is only refused. The cost is that an order which has not arrived can't be cancelled there while a prescription has its number.
- **A FHIR system that is the hospital's key.** Every prescription is shown with it. Taken for a namespace, it would refuse a prescription from HL7 that was read, edited and put back.
- **A stop of a number that nothing has.** It still takes the id from other patients' orders, which are refused as `taken`. Letting them in would also let in an order that only names its patient otherwise, after the stop's AA.

A *bar* is the cancellation that a removal or a prescription for one dose leaves. It knows its patient and drug for certain, so it gives way to any other order, and it is no course's.

## A movement

Its admission stores whether the order with its number fits. Its notes store the prescription that it counted under, and the dose that it found. The record, the event, the ledger and FHIR read those.

A return that names only a prescription has to claim its dose's account before it knows the dose. Reading the course at admission would miss a dose that is still in flight, and the chart has only one day.
So the course lists its latest 16 doses, and keeps what came off them that way. A return by id reads both.

At first such a return fell back on the prescription whenever its order had released nothing. The independent model of stays refused that, in 18 of 360: a number that is a fitting order's is no prescription's.

## Two doors, two keys

For K13 the plain cure was a setting that says which number a system is. Until it was set, HL7 would have had to refuse the hospital, though the system is usually the placer's.
Instead the cell compares the numbers themselves, at those hospitals alone. No second number finds an order. It only refuses one.

## The checks

- A property test draws every message from five numbers, two patients, two drugs and two namespaces. A refusal must leave all stored bytes alike, and each cancellation, hold and count must have a message that fits.
- `unidose-lab sim --numbers` gives prescriptions the numbers of orders. `audit` had a copy of the cell's old rule. It now holds a record's `counted_under` and `dose` to the contract, and a removal excuses or demands a cancellation only if it fits.

## Costs

None was timed. A plain JSON order does no more work.

- An order under a prescription rewrites a tally that is up to about 700 bytes longer.
- A cancellation at the JSON door reads one docket. One that is too late takes a slot, at most once a minute, and so does each other number of an order that is cancelled.
- An HL7 movement with ORC-3, and a search for a patient's dispenses, each take one more read through the log.
- Where `fhir_order_id` is a system or `ONLY`, an HL7 or FHIR order looks up each of its numbers, and takes a slot for each but its id.
- A removal that waits for its order still holds up the prescription with its number, even if that proves to be another patient's.
