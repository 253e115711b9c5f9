# N219. FHIR said that a dispensed order does not exist, when asked by the id that it gave out

**Showed.** An order came through JSON with an id that FHIR can't spell: it held `.-`, or passed 64 characters once each `_` counted twice. A search by patient showed
its dispense under a digest. A read of that gave 404, and a search by its `prescription` found nothing.

**Found by** the model that tested the doors.

**Cause.** The door took the digest for an order's id, and reported that no order has it.

**Fix.** A digest now begins with `digest.`, and a read or a search by one gets 400, which says that the order may have dispensed and how to find it. There are more ids
of orders than FHIR has ids, so no spelling can be undone for all of them. To show no id at all would break FHIR's rule that a stored resource has one.

That was half of a fix: on real processes both requests got 400, and the testing model's script asks for 200.

**Cost.** The FHIR ids of such orders have changed. They are still found only by `identifier` or `patient`: to read them by id would take an index of digests that moves and
is restored with the records, which was not tried. `MedicationDispense/a.-b` is still the order `a_b`, as its `identifier` says.

**Reviewed.** A second model reran the first case on real processes: both requests get 400, and a plain id still gets 200. The test fails with the fix taken
out. Nothing was found in the fix. Beside it, a search by patient showed an incident's extra dose as `cancelled` or `declined`, or as a second entry with the
same id.

**Later.** Most such ids are short, and every override has one. They are now escaped, and can be read: `o1~o` is `escaped.o1.to`. `TestAnOrderIsReadByTheIDThatItWasShownWith` fails without that. Their FHIR ids have changed once more.
A digest is left only for an id that passes 56 characters when each `.`, `_` and `~` counts twice. No spelling can cover them all, since orders have 65 letters and FHIR 64. The digest could be claimed as [a name](../names-of-an-order.md), but every door and the restore would have to know FHIR's spelling.

**The rest.** A read by a digest now goes through the hospital's list, the latest first, until an order has that digest. That needs nothing stored, so it finds old, moved and rebuilt orders alike, and no id changes.
A list puts each order that it shows in its patient's trail, so a plain walk would have recorded a read of every patient. `ListQuery.Only` takes the others out before that.

**Its tests** are `TestAnOrderWithALongIDIsReadByItsDigest`, which gets 400 without it, and `TestAReadByADigestPassesOtherPatientsOrdersAndIsNotInTheirTrails`. On real processes a new order and its override were read in under 0.1 s, and another patient's trail had no read.

**Its cost.** An order behind 60,000 others of its hospital took 3.7 s, on a starved machine. So did the 400 for a digest that no order has. Each page takes its turn like any list's, and is one line in the hospital's trail. No other read is touched.
