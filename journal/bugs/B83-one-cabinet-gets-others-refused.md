# B83. One cabinet's outage got other hospitals 429

**Found by** an independent model's check of clients' records under faults.

**Showed.** The busiest cabinet instance went down. A hospital with its own cabinet got `cell_full` for about a tenth of its orders.

**Cause.** The orders that waited for the dead cabinet counted as the shared register's backlog, though that was idle.

**Fix.** From library 1 each tick counts the calls of stranded hospitals. Those count only against other stranded hospitals, which keeps them few enough to be served once their cabinet is back.

**Cost.** When it is back, both queues meet, and all hospitals may get 429 until they have cleared. While an instance is away, each tick looks at every hospital.

**Test.** `TestOrdersThatWaitForADeadCabinetAreNoOtherCabinetsBacklog`.
