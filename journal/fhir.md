# From a MedicationRequest to an order

A MedicationRequest can say far more than an order can: a course of treatment, with repeats, in millilitres, not to be given.
An order is one release of a counted quantity, now. So the rule is to take what means exactly that, and to refuse the rest by
naming each element at fault. Nothing is stored but the order, and what we show is made from its record.

| question | chosen | passed over, and why |
| --- | --- | --- |
| Which hospital? | The base is `/fhir/HOSPITAL`. | From the token: one token may cover many. From the body: reads have none. |
| Which order? | The identifier's value, so all doors share one set of ids. | An id of our making: a plain create that is resent would dispense twice. The first of several: a resend may shuffle them. Value and system: the same order through HL7 would be another. A second system under one value is refused as taken: see [intake](intake.md). |
| Conditional create? | Every create is one. Admission decides, in the log, and tells one request that it was first. | Search and then create: fifty at once all find nothing. |
| The same id, but different? | 422. | FHIR's 200 with the old resource. 39 of the 40 published examples share an identifier, and 38 prescribers would be told that theirs was filled. |
| No `authoredOn`? | Refused. | Dating it on arrival, as we did at first: see [F1](bugs/F1-undated-resend.md). Midnight, or any rounding: a resend can cross the boundary. |
| A date alone? | Refused. | Any time that we picked would move the 24 hours of the dose limit. |
| Which cabinet? | `dispenseRequest.performer`, R4's intended dispenser. | An extension: every sender would need code for it. |
| How many? | `dispenseRequest.quantity`, whole, in a unit from a short list. | Working it out from the dosage is a clinical judgement. "Units" is not on the list, because of insulin. |
| Rejected? | 422, with the reason as a code. | 201 with status `stopped`: `fhir-kit-client` and its like report any 2xx as success. An unfinished order is a 202, and a client must look at that. |
| An unknown search parameter? | 400. | FHIR lets us ignore it, and `status=completed` would then return declined doses. |

**What is weaker here.** With no `fhir.drug_system`, a
code goes to the formulary whatever its system.

**The library.** We use samply/golang-fhir-models for the types. Its release is from 2022, as is the last one of google/fhir/go,
which would bring protobuf models of every resource into each node. Two newer libraries (gofhir/models, damedic/fhir-toolbox-go)
could not be fetched. R4 is frozen and the types are generated from it, but they lack `contained`, write both halves of a choice,
and decode as leniently as `encoding/json`: `doNotPreform` would pass unseen. So `shape.go` first holds the JSON against the types,
and HAPI's validator checks what we write.

**The published examples** are all refused as they stand, since none has a time of day. Given a time and a cabinet, and with their
repeats and periods removed, all 40 are still refused. With their dosage and notes removed too, one becomes an order, 5 find its
identifier taken, and 34 have a status, unit or drug that we refuse.

## Pages

The cell lists a hospital's or a patient's orders in one order only, the latest admitted first. A plain search passes that through, with its cursor, and so costs one page.
`_sort` could have been refused for any other order, but `authoredon` is what clients ask for. Taking it to mean admission would be wrong for an order that was sent late.
So the door gathers up to 5,000 matches, sorts them, and pages by their sort key. A patient's week is far below that.

A search for a patient's dispenses was already the chart of 24 hours, which alone has the extra doses of incidents, and programs count on that. It stays so, unless `status` asks for dispenses that released nothing.
An empty answer to `status=declined` would have been false.

`whenHandedOver` is when the call was made, and not when it was answered. A reply may come hours later, from a person.
