# N95. The simulator's count of probes overlooked a reply

**Showed.** Seed 227811169991290 failed with "2 tasks that need register made their decisive call after it was found to be away". The register had replied, and
the cell had rightly ended its probation.

**Cause.** The fault was the checker's. One sending of an order got 422 for a date just too far ahead, and another, already on its way, was admitted a moment later.
Its client was done with it, so the checker did not look at it, and took the time in which its reply was on its way for silence.

**Fix.** The replies of such orders count too (`droppedInFlight` in `internal/lab/sim/tasks.go`).

**Test.** That seed, which passed with this change alone.

**Cost.** None.

**Tests replaced.** The count of probes, as above. Its limit is as it was.

**Reviewed.** A second model read the change. It adds only orders that the cell really runs, and leaves the limit alone.
