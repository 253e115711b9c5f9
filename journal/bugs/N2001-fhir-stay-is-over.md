# N2001. A FHIR order was dispensed though its own stay was over

**Found** by an independent model's [test](../test-of-outside-systems.md). It is B111 at the other door: every contained Encounter was harmless, even the order's own with the status `finished`.

**Fix.** The one that `encounter` names is read: its status, and its `period.end` as an end. Any other may be an earlier stay, and is still harmless.

**Test.** `pharmacy/fhir/encounter_test.go`.
