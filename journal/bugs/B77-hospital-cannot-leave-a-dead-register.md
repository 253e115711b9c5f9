# B77. A hospital could not leave a dead register

**Found by** an independent model's check of clients' records under faults.

**Showed.** A hospital's register died, and its doubt was resolved as never performed. `systems --apply` said "try again in a moment" for ever.

**Cause.** A call was tied to its instance by any attempt, even a void one, and a released order never fails.

**Fix.** From library 1 only a call that is out or answered ties its task. One that follows its hospital notes where its settled attempts went, so late proof from the old instance, or from its log, still raises an incident.

**Cost.** An attempt that was refused, and so not settled, is listed with the new instance. Under total ordering a hospital must still have no order in flight.

**Test.** `TestAHospitalLeavesADeadRegisterOnceItsDoubtIsVoid`. The simulator held that all of a call's attempts go to one instance, and had a planted bug for that. It now holds that of each attempt.
