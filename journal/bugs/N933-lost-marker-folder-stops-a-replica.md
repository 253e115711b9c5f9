# N933. A replica exited if `marker_dir` went while it recovered

**Found by** an independent model's test of the core.

**Showed.** The folder was removed while four replicas waited for the fifth. All four exited just as they became trusted.

**Cause.** The folder was made at the start, and the marker opened only at the first trusted sync.

**Fix.** The folder is made wherever a file in it is: see [N932](N932-unlinked-marker-is-never-made-again.md). The note of a fall back to an earlier build had the same fault.

**Cost.** None.

**Test.** `TestTheFolderOfMarkersMayGoBeforeOrAfterItsFirstUse`.
