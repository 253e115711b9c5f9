# B45. FHIR's search for a patient hid dispenses older than the window

**Showed.** `MedicationDispense?patient=p1` found nothing, though the dispense could be read by its id, and a wider `status` found it.

**Found by** an independent model's test of the documents' caveats.

**Cause.** That one search was answered from the chart, which has 24 hours of doses.

**Fix.** It lists the records, as every other search does, and adds the extra doses that only the chart has. So it finds declined and unfinished dispenses too, and a further parameter can only narrow it.
It still reads the chart first, which waits for the orders ahead, so a dose that has left is shown with its quantity.

**Weighed.** To list only completed ones by default: `status=declined` would then widen the search.

**Cost.** A list as well as the chart's read. A client that took the search for the chart must go by `quantity` and the times. The outsider's checker did, and now does that.

**Test.** `TestAPatientsDispensesAreFoundForAsLongAsTheyAreKept`, which fails on 3db4aa1d.
