# N2660. A stop that named a parent was acknowledged, and its prescription stayed active

**Showed.** A DC of a prescription with anything in ORC-8, even its own filler number, got AA. So did a FHIR stop with the intent `instance-order`, as 200 and `stopped`. The next dose left.

**Cause.** The doors took the message's word that its id was a dose's.

**Fix.** If no order has the id, the stop goes to the prescription that has it, unless that is another patient's. It stores nothing otherwise, so a cancelled dose leaves no docket. Such a hold was refused already.

**Test.** `TestAStopThatNamesAParentStillStopsThePrescriptionWithItsID`, `TestAStopWithADosesIntentStillStopsThePrescriptionWithItsID`.
