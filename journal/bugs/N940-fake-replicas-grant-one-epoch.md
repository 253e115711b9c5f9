# N940. A test's fake replicas granted only one epoch

**Found** by repeated runs under the race detector, on an overloaded machine.

**Showed.** `TestAnOutvotedReplicaShowsInTheMetrics` failed in 3 runs of 38: `a4's dissent was never counted`.

**Cause.** By reading, and by one dump in which the shim held no epoch. A starved shim gave up its epoch before a4 had voted in it. The fake replicas never said that it was closed, so no other could open.

**Fix.** They grant each epoch in turn. The assertions are the same.

**Cost.** None.

**Test.** That one.
