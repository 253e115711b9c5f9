# N232. FHIR's search by patient showed an extra dose as cancelled or declined

**Showed.** After a wrong resolution and a `reconcile`, the chart had a dose that its order's record did not. `MedicationDispense?patient=` showed it as `cancelled` or
`declined`, with no quantity. A dose that left twice was two entries with one id. While a dose of a forgotten order was charted, the search got 503.

**Found by** the model that tested the fixes to the doors, which did not cause it.

**Cause.** Each line of the chart was shown as the record under its id. A line that an incident adds is just what no record shows.

**Fix.** A record stands for one line, and only if it shows that dose as released. Any other line is a `completed` dispense of its own, made from the line.

**Test.** `TestASearchByPatientShowsADoseThatNoRecordDoesAsADispenseOfItsOwn`. On real processes the dispenses now add up to the doses of the JSON door.

**Cost.** `once.RecordsIn` also returns the entries, and a record may be nil. An extra dose can't be read by its id, which is a digest.

**Reviewed.** A second model saw the test fail when any record stands for its line, and reran the first case. On two real cells they searched by patient some 2,000 times among
800 orders, through moves, a dead billing system, two killed replicas, and a restore that replayed 82 orders. No ordinary dose was shown as an extra one, and at rest the
dispenses were those of the JSON door. A forgotten order was not played, and that the older tests were only adapted was read.
