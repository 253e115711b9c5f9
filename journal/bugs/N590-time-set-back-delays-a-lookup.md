# N590. A time that was set back delayed a lookup by as much

**Showed** in the simulator, as no progress with seed 73625578376252. Most clocks had been three minutes ahead when a call was looked up, and were then put right. Its next lookup waited for those three minutes.

**Cause.** A pause and a follow-up's wait end at a time of the cell's. The guard against a time that is set back inferred one from an end that lay over five minutes ahead, so it missed any smaller step.

**Fix.** The engine knows each step, and moves those times by it, as it does the tasks' deadlines.

**Test.** `TestATimeThatIsSetBackDelaysNoLookup`. The seed is kept, but a change to elections has since given it another course.
