# N1059. Logs whose times were behind passed, though the shims knew better

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** On blank disks, a log that was 5 hours behind dated a dose that much early. At 25 hours the dose did not count, and a second day's worth left.

**Cause.** A log's clock was measured only by a call that the cell remembered.

**Fix.** Where it remembers none, the last call that a shim saw serves. That time is the reply's, so a lag of under a minute is not believed.

**Cost.** A reply that took over a minute dates the rebuilt doses that much later, which is the safe side.

**Test.** `TestAShimsSightingShowsHowSlowALogsClockIs`.
