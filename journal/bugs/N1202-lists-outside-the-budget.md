# N1202. Some lists were outside the budget of reads

**Found by** a review of [B73](B73-reads-held-uncounted-memory.md)'s fix, by reading. It was shown in Go tests, and not on real processes.

**Showed.** One token could have any number of lists of tokens, instances, moves or homes under way. A list of tokens may take 8 MiB. The console's refusals, which are five replicas' lists, and an application's own routes were not counted either.

**Cause.** Only reads of the stored state passed the budget. And the console wrote its answer after the guard had closed the request's tab.

**Fix.** Those lists are counted before they are built. The guard, which every door passes, has each read wait for its token's room, and counts its answer until it is taken. See [the design](../budget-of-reads.md).

**Weighed.** A reservation that each read keeps from its start would have limited the reads that only wait, as for a patient's doses in an outage.

**Cost.** A token whose unread answers fill its share now waits for `/v1/status` too, and then gets 429. Other tokens don't.

**Tests.** `TestNoRouteReadsForATokenWhoseAnswersFillItsShare` and `TestNoRouteTakesALongBodyFromATokenThatHoldsItsShare` walk every method of the JSON door, FHIR and the console. The second passed before. `TestAListThatComesFromMemoryIsCountedBeforehandToo`.
