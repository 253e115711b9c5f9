# B156. A FHIR Patient's link joined the wrong ids

**Found** by an independent test of a0470668.

**Showed.** Patient/101, with the record number 303, replaced Patient/202. The cell linked 202 with 303, who was somebody else.

**Cause.** One end was the Patient's identifier, and the other a resource's id.

**Fix.** The other end decides which kind of number is read. If that is an id, the Patient's own id and its identifiers are read as an order's subject is, so two that differ are refused, and the answer names the setting that chooses. To link the ids regardless would do nothing, with a 200, at a hospital whose orders use record numbers.

**Test.** `TestAPatientsLinkTakesBothEndsFromOneKindOfNumber`.
