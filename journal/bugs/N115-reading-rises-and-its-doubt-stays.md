# N115. On jittery links a reading rose while its doubt stayed

**Showed.** In the simulator, in a review of [N56](N56-mended-links-age-a-task.md). Links that had been slow since a power cut turned jittery, and no clock was wrong. A reading rose by 870 ms as its doubt fell by 78.
The cell took such rises for a debt, and made it up in a step of 1.3 s, which brings every deadline that much nearer.

**Cause.** The doubt went by the quickest round trip. A quick heartbeat that answered a slow stamp raised the lead, and was no quicker a round trip.

**Fix.** A lead that rises takes as much off its doubt, since the most that it can be has not risen (`replica/clock.go`).

**Test.** `TestALeadThatRisesWithinItsDoubtTakesThatMuchOffTheDoubt`. The eight runs of the scenario pass, of which one had failed.

**Cost.** A counter that truly gains on the leader's uses up the doubt too. The cell can pass over that much of the gain, once for each leader.

**Reviewed.** A second model read the change and found no fault in it, but played no case of their own.
A third played 2,000 seeds of heartbeats that took up to 0.9 s each way, at random. The true lead always lay within the doubt, and no reading rose by more than its doubt fell.
