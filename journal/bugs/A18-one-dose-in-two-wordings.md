# A18. A FHIR dosage that worded one dose in two ways was refused for good

**Showed.** A `text` of "2 tablets PO once" beside a `patientInstruction` of "Take two tablets now" got 422.

**Cause.** The check for a second dose cut a path at its last index, and so took sibling fields for repetitions of one.

**Fix.** A field is named by its path with the indexes removed. Each text's amount is still checked against the quantity.

**Test.** `TestSiblingTextsMayWordOneDoseDifferently`.

**Cost.** None.

**Reviewed.** A second model read how a field is named, ran no further case, and found nothing.
