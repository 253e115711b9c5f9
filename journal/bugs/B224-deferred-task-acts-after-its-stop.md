# B224. A deferred task acted after its docket's settled stop

An independent test of a0470668 found it, on real processes.

**How it showed.** A debit's only call was `Deferrable`, and the bank was away. The mandate's stop got 200 and was settled. The bank came back, and performed the debit.

**Cause.** Such a task committed before it had acted, and so left the lanes in which a stop or a cut-off finds tasks.

**Fix.** A task that claims a docket or a subject's history commits only once it has acted. The cost is that its first changing call is no longer deferred, so it can fail in a long outage. To report it unsettled instead would need an index of the parked tasks by docket, and a stop would still not stop it. The pharmacy defers only after the cabinet, so it is not affected.

**Test.** `TestAStopReachesATaskWhoseOnlyCallCouldBeDeferred`.
