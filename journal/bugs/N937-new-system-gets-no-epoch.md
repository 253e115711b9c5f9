# N937. A new system's shim never opened an epoch after the raise

**Found** by the simulator, at seed 92116116095768 of the test of upgrades, in its first run with all of its seeds again.

**Showed.** `no progress: a1 has no open epoch for allergies`. Every order of the new rules would have failed until that shim was restarted.

**Cause.** Three replicas had restarted on the new build with nothing applied. Until it has applied its cell's first entry, an engine has the systems of its build's newest rules, so they offered the new system to its shim. The cell, still at the old rules, ignored the epoch that the shim then opened. A shim opens no other until its last shows in the log.

**Fix.** A shim counts no offer from a replica whose rules are older than its system.
We first suspected a restore from before the raise, and meant to let the shim try again once its attempt was committed. The trace showed no restore, and this way no attempt is wasted.

**Cost.** None.

**Test.** The seed, in `TestUpgradesThatOnceFailed`.
