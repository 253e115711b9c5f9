# N863. A dose of 2 mcg released a tablet of 2 mg

**Showed.** The order got AA, though one of its units must be wrong.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Any part of an item needs a whole one.

**Fix.** Less than a twentieth of a tablet or a capsule is refused.

**Weighed.** To refuse that of any item. Two units from a vial of insulin are a five-hundredth of it.

**Cost.** Such an order is refused.

**Test.** `TestACrumbOfATabletIsNoDose`, which fails without the fix.
