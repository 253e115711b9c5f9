# N124. One voter's wrong deadline let a late dose go

**Showed** in the shim's tests, on review of [N101](N101-two-builds-cast-unlike-votes.md). Replica 1 voted for the right bytes with a later deadline, or none. The late call left, and no dissent was reported.

**Cause.** Votes matched whatever their deadlines, and the shim took the deadline of the first that matched. If that one had no quorum, the call had no limit at all.

**Fix.** Votes match only if their limits do, so the wrong voter is outvoted and reported (`same` in `internal/core/shim/tally.go`).

**Test.** `TestOneVotersDeadlineLetsNoLateCallGo`.

**Cost.** None.

**Tests replaced.** `TestAVoteWithNoDeadlineMatchesOneThatHasOne` is gone, with the build that cast such votes. `TestOneVotersDeadlineHoldsNoCallBack` has a fourth voter, since the wrong one no longer counts towards the quorum.

**Reviewed.** A second model read it, and ran the shim's tests. A vote's limits come from the log alone, so sound replicas can't differ in them. The removed test demanded the very match that caused this bug,
and the one with a fourth voter still demands that the call leaves. A wrong limit in a vote that comes after its call was decided is not reported as dissent, and changes nothing.
