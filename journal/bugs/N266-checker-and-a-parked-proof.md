# N266. The simulator's check took a parked call for one that would be made again

**Showed.** With the seed 235832129024361 at 468b3896, one of 30,000: "b1 would make o14 again". A bill was wrongly voided, its order was parked, and the bill's true reply then came.

**Found by** the run of fresh seeds.

**Cause.** The check wanted the call answered as soon as the incident was raised. A parked task takes such proof only as it resumes (`unpark`), before it can make any call. The product was not at fault.

**Fix.** Such a call may wait while its task is parked. The check remembers it, and fails if it ever goes out, or still waits once the task has resumed.

**Test.** The seed passes, and fails if `unpark` takes no proof.

**Tests replaced.** `checkProofStopsAttempts`, as above.

**Cost.** None.
