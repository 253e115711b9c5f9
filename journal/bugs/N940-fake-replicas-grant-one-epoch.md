# N940. A test's fake replicas granted only one epoch

**Found** by repeated runs under the race detector, on an overloaded machine.

**Showed.** `TestAnOutvotedReplicaShowsInTheMetrics` failed in 3 runs of 38: `a4's dissent was never counted`.

**Cause.** By reading, and by one dump in which the shim held no epoch. A starved shim gave up its epoch before a4 had voted in it. The fake replicas never said that it was closed, so no other could open.

**Fix.** They grant another epoch once the shim has given up the last, and the count may not pass the number of epochs.
We were wrong to say that our first form asserted the same. An independent model found that its fakes closed an epoch at every pulse, that it passed on a count of 14 by the prefix `1`, and that a double count passed too.

**Cost.** None.

**Test.** That one.
