# N930. An expired override answered for a new order of that id

**Found** by an independent model's test of the core.

**Showed.** An id was used again after its order and its override had expired. After a move to a cell that still had their copies, the new order's cancellation got 409, and its override 422.

**Cause.** That of [B96](B96-copy-outlives-its-retention.md).

**Fix.** B96's. The old override has lapsed, so nothing finds it.

**Cost.** As there.

**Test.** `TestACopyEndsWithItsRetentionThoughItsSlotLastsLonger`, and the tester's own steps on real processes.
