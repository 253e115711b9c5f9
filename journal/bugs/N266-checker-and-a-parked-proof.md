# N266. The simulator's check took a parked call for one that would be made again

**Showed.** With the seed 235832129024361 at 468b3896, one of 30,000: "b1 would make o14 again". A bill was wrongly voided, its order was parked, and the bill's true reply then came.

**Found by** the run of fresh seeds.

**Cause.** The check wanted the call answered as soon as the incident was raised. A parked task takes such proof only as it resumes (`unpark`), before it can make any call. The product was not at fault.

**Fix.** Such a call may wait while its task is parked. The check remembers it, and fails if it ever goes out, or still waits once the task has resumed.

**Test.** The seed passes, and fails if `unpark` takes no proof.

**Tests replaced.** `checkProofStopsAttempts`, as above.

**Cost.** None.

**Reviewed.** By a model that did not write it. The old check was wrong: it fails the seed while the task is parked, and the task then takes the proof as it resumes. The new one fails no run that the old one passed,
since it remembers only a state that the old one refused. It is as strict: with no proof taken in `unpark` it fails the seed as the call is bound, and with none taken in `weigh` or in `void`
both checks fail the same 4 and 1 of 41 seeds, at the same moments. Like the old one it looks only while an incident is open, and the simulator closes none.
It raised no false alarm in 276 seeds with wrong guesses and 200 fresh ones. None of the 276 had proof for a parked call, so only the seed above is known to reach the new branch.
