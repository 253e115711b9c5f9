# N1201. One doubt hid a patient's dispenses from FHIR

**Found by** an independent model's test of the clients and connectors.

**Showed.** While one of a patient's orders was in doubt, `MedicationDispense?patient=` hung for 10 s and got 503 at every replica. So the ward lost the history just when it had to check it.

**Cause.** The search reads the chart for the extra doses that incidents prove ([N232](N232-fhir-hides-an-extra-dose.md)), and a read of the chart waits for every earlier order of the patient.

**Fix.** It reads the chart as it is so far, through `once.Query.SoFar`. An incident charts its dose in the entry that opens it, so no order that waits can add an extra one. The waiting order itself comes from the list, as `on-hold`.

**Weighed.** Reading the incidents needs another role, and they expire otherwise than doses. `GET …/doses` must still wait, since it speaks for a position.

**Cost.** One more field in the library.

**Test.** `TestASearchOfDispensesDoesNotWaitForThePatientsOrders`.
