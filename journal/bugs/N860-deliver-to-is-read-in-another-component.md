# N860. A deliver-to location was read in another component than the cabinet

**Showed.** With `cabinet = ["PV1-3.2"]`, a deliver-to location that equals PV1-3 was refused, and one with another room could pass.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** Its first component was always read.

**Fix.** It is read where PV1-3 is, if it has that component.

**Cost.** None.

**Test.** `TestADeliverToLocationIsReadAsThePatientsIs`, which fails without the fix.
