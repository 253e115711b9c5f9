# N843. A probe went on yielding after its cabinet was back

**Found** by the simulator, at seed 136829897647718, in CI.

**Showed.** `2 tasks that need register made their decisive call after it was found to be away`.

**Cause.** The register's probe met a hung cabinet, and [yielded](../a-probes-own-trouble.md). The cabinet came back and voided its call, and the probe called again. It was still marked as yielding, so a second controlled order took the turn beside it. The fix of B59 had brought this in.

**Fix.** A probe that calls again no longer yields.

**Cost.** None.

**Test.** `TestAProbeThatCallsAgainNoLongerYields`, which fails without the fix.
