# B201. The trail misses refused movements

**Found** by an independent test of a0470668.

**Showed** when a 403 and a 422 at `/movements/m1` were not in its patient's trail.

**Cause** The library did not know that route's id.

**Fix** `Words.Fact` names the wildcard, and the refusal has the movement's task's id. A refused link is still not in its second id's trail.

**Test** `TestAPatientsTrailHasWhatCameByALinkedIDAndRefusedMovements`.
