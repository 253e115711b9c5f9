# B150. A cancelled course went on where there was a profile

**Fixed.** An independent test of a0470668 found it, on real processes.

**Showed.** The JSON door's cancellation of a prescription's id got 200, and its doses went on leaving.

**Cause.** Only the HL7 and FHIR doors looked for a prescription with the id.

**Fix.** Every cancellation does. That route's names no patient, so it could be of another patient's order that is on its way. It is therefore refused, and told which route stops a prescription. See [what a number names](../what-a-number-names.md).

**Test.** `TestTheCancellationOfAnOrderIsRefusedForAPrescriptionThatGoesOn`.
