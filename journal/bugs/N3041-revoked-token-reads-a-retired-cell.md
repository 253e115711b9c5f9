# N3041. A revoked token went on reading a retired cell

**Found** by an independent test of a0470668.

**Showed** between `retire` and the stop of the cell's replicas. `token revoke` exited with 0, and `GET /v1/export` there still gave the token patients' records.

**Cause** The configuration lacks the cell, so no command told it, and the other cells would not answer its questions.

**Fix** A cell whose own rest has left asks another cell for revocations before each request that could show a record, and answers 503 if none replies. The others answer it, after a read through their log.

**Test** `TestARetiredCellsExportTrailAndActsAreStillReadButNotByARevokedToken`, on real processes.
