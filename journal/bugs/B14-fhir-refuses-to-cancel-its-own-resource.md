# B14. The FHIR door refused to cancel the resource that it had served

**Showed.** With `patient_id_authorities = ["STMARY"]`, a waiting order was read, and put back as `cancelled`. That got 422, and the dose left.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** A cancellation's patient was read as strictly as a new order's, and the served identifier had no system.

**Fix.** That patient is only compared, so no problem with it refuses anything, at either door. The order's patient must be among the numbers that are the hospital's own or, for want of any, among those whose type could be. New orders are read as before.

**Weighed.** To show the authority as `assigner` mends only this one round trip. To ignore a patient that can't be told would let a message for another patient cancel the order.

**Cost.** None. Until `upgrade`, a cancellation with several possible numbers is still refused.

**Test.** `TestTheResourceThatWasServedCanBeCancelled`, which fails on 3db4aa1d.
