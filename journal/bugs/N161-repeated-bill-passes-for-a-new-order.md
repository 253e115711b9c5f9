# N161. A bill that a restored cell repeated after retention passed for a new order's

**Showed.** In the search of [N151](N151-repeated-call-passes-for-a-slow-clock.md). A backup that was older than retention had an order that still owed a call, and the restored cell made it again before any witness had spoken.
`unfence` refused whole logs with `the log of cabinet lacks the call that came before it`. That was false, and `--despite`, the only way on, leaves that line out of the replay.

**Cause.** A call that came again once its order's id could have been given up was taken to begin another order under that id. That one then had no release.

**Fix.** A call that follows another, and has the position of the lines before it, belongs with them (`continues`, in `operator/lives.go`). The repeat becomes an incident.

**Test.** `TestABillThatARestoredCellRepeatedAfterRetentionIsNoSignOfAMissingRelease`.

**Cost.** None.

**Reviewed.** A second model broke it with a new order that had the old one's id and position, and whose release or bill was dated first: see [N168](N168-new-order-passes-for-a-repeat.md), which is fixed.
A new order cannot follow soon after a late bill in one history, since the id was still taken then. No test was replaced.
