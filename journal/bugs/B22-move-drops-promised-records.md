# B22. A move to a new cell dropped records that were still promised

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** After a shorter `retention`, `grow` and `move`, a dispensed order read 404 and its cancellation got 200. A dose left under an id whose cancellation had got 200.

**Cause.** The destination judged each copy by its own retention. Only the source knew that it had promised a longer one. The same held if `settings --apply` had reached only one of the cells.

**Fix.** Each page carries what its source has promised: a length, and the time up to which that holds. The destination takes it as a retention of its own that was shortened then, so no new way to expire was needed.
We weighed refusing the move, which the reproduction would have passed. But a deployment that had shortened its retention could then not relieve a full cell for a week.
The manual advised this very move to escape a retention that was applied by mistake. One of a hundred years would now have followed the hospital for good, so `move --shorten-retention` keeps that way out, with the operator's consent.

**Cost.** Slots expire in order, so the destination keeps all of its records until the brought ones have had their time. It waits for library 1.

**Test.** `TestARecordKeepsItsRetentionInACellThatHasAShorterOne` and `TestAnOperatorCanLeaveALongRetentionBehind`.
