# F4. FHIR showed a dose under another patient

**Showed.** `fhir-shows-another-patient.py`. The dose of Patient/17, whose record number is 4711, was shown and found under `Patient/4711`.

**Cause.** Reads and searches took the record number and the resource's id for the same. Only a create consulted the vocabulary.

**Fix.** Where a create would not take a bare `Patient/ID`, the subject is shown as an identifier, with the vocabulary's system and type. A search by
patient gets 400 there, and a refused one is put in no patient's trail.

**Test.** `TestARecordNumberIsNotShownOrSearchedAsAPatientsID`.

**Cost.** Such a hospital has no FHIR search by patient. The JSON API reads a patient's doses by record number.

**Reviewed.** A second model read each search parameter and the trail of a refused search against a vocabulary with only a type, only authorities,
or `Patient/` among them, and found nothing.

A third model played the guide's vocabulary at a real cell. The subject was shown as an identifier, and each search by patient got 400.
