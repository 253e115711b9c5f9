# B200. The trail misses reads and returns through a linked id

**Found** by an independent test of a0470668.

**Showed** when one token read A's dose under B, and another took it off A's chart. A's trail named neither.

**Cause** A read noted only the URL's id, and a movement has only its own patient.

**Fix** A read is noted for each linked id. A task that adds to another subject's history is filed in that subject's trail.

**Test** `TestAPatientsTrailHasWhatCameByALinkedIDAndRefusedMovements`.
