# N1386. A void line with an empty reply counted as performed

**Found** by an independent model that read the code, as a lead of [the test of the operator's tools](../second-test-of-the-operators-tools.md). It was shown by a Go test, and not on real processes.

**Showed.** A converted log may give every line a `reply`. One with `"void": true` and `"reply": {}` passed for billing's receipt, so the order was never billed.

**Cause.** Any object outweighed `void`, so that no real reply would be overlooked.

**Fix.** Only an object with a member does. `unfence` and `reconcile` share that rule.

**Cost.** None.

**Test.** `TestAVoidWithAnEmptyReplyIsNoBill`.
