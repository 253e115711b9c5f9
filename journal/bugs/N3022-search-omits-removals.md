# N3022. FHIR's searches for dispenses omitted removals

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** A search by patient lacked removals over a day old and a linked id's orders. One by status or by identifier lacked every removal.

**Cause.** Lists left movements out, so the door took removals from the chart, which has one day of one patient.

**Fix.** A list of dispenses has each removal that was a dose of its own, and a patient's has every linked id. See [what a number names](../what-a-number-names.md).

**Test.** `TestASearchForDispensesHasTheRemovalsAndEveryID`.
