# N2020. A dose that named its course by another number was not stopped

**Found** by an independent model's [test](../test-of-one-key.md), on real processes.

**Showed.** A dose was `basedOn` `MedicationRequest/srv-9`. That resource was then posted as `stopped`, with its identifier `rx`. It got 200, and the waiting dose and a later one both left.
That is how FHIR is usually written. So it went for ORC-8 `^F` with a DC of `P|F`, and for a conditional reference.

| Option | Verdict |
| --- | --- |
| Refuse a dose that lacks its course's id | A reference does not show whether it is one. It would refuse senders that work today. |
| Cancel each other number as an id | It would take an order's id, and counters overlap. |
| A second cancellation, under a reserved id | No change in the engine, but the trail gets a false event, and two courses with one number refuse each other. |
| **Other names that find only children** | Chosen. |

**Fix.** A dose whose parent may lack the key also lists a digest of the number with its kind. A cancellation brings its own such digests as `KnownAs`, and each name's entry points to the cancelled id.
They are no order's id, so an order is still found by one key alone. They count only if no order has the id, since a dose may share its course's filler's number.

**Cost.** One more name for a dose with a reference, or without the key's number. One slot for each other number of a cancellation that finds no order.

**What it may get wrong,** on the safe side: a dose that has no record is cancelled with its course's filler's number as its own. That stops the patient's other doses that give only that number, and their sender is told.

**Tests.** `TestACancellationOfACourseStopsItsDoses`, `TestADoseMayBeBasedOnAnyNameOfItsCourse` and `TestACancelledParentMovesWithItsHospital`.
