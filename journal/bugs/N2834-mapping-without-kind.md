# N2834. A mapping without `{kind}` dropped entries for good

**Found** by reading, and shown on real processes by an independent test of a0470668.

**Showed** with any REST mapping from before movements. A movement read `recorded` with no charge, credit or entry, and mending the mapping brought none back.

**Cause** The call could not wait, since it would have held its lane. So an incident took its place, and a cell keeps only 4,096 of those.

**Fix** A movement now holds no lane, so its call waits on disk until a shim can word it, and `status` names the missing field. Deferred bills pass it in the queue, which notes for each system whether only facts owe it.

**Cost** Where a vendor can never be told the kind, its movements stay `pending`, and take room among the deferred.

**Test** `TestAMovementWaitsUntilItsSystemsCanBeToldItsKind`, and `TestAMappingWithNoKindServesOrdersAndIsSentNoMovementUntilItIsMended` on real processes. Both had pinned the dropped call.
