# N101. Two builds' votes for one dose did not match

**Showed.** By reading [C13](C13-woken-shim.md), and then in the shim's tests. Of four replicas, two gave a call a deadline and two, of an earlier build, gave it none. The call had no quorum.
With five, the two that were outvoted were reported as dissenting.

**Cause.** The deadline was compared along with the call's bytes.

**Fix.** It is not. A deadline holds a call back only if three voters have given the same one.

**Test.** `TestAVoteWithNoDeadlineMatchesOneThatHasOne` and `TestOneVotersDeadlineHoldsNoCallBack`.

**Cost.** None.

A change of format has since shut out the build that gives no deadline. The fix stays, since a later build may reckon one otherwise.
