# N101. Two builds' votes for one dose did not match

**Showed.** By reading [C13](C13-woken-shim.md), and then in the shim's tests. Of four replicas, two gave a call a deadline and two, of an earlier build, gave it none. The call had no quorum.
With five, the two that were outvoted were reported as dissenting.

**Cause.** The deadline was compared along with the call's bytes.

**Fix.** Format 9 shuts out the build that gives no deadline. The first fix, which left the deadline out of the comparison, is undone, since it caused [N124](N124-one-voters-deadline.md).

**Test.** None of its own. No two builds that can join one cell differ in this.

**Cost.** None.

**Reviewed.** A second model found N124. A vote's deadline is part of the saved state, so a later build that reckons it otherwise needs a new format in any case.
