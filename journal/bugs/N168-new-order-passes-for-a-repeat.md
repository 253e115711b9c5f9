# N168. A new order under an old id passed for the old one's repeated calls

**Showed.** In a review of [N161](N161-repeated-bill-passes-for-a-new-order.md). A restored cell that no witness had fenced gave a new order the id and the position of one that it had forgotten, a retention later.
The cabinet's clock, or billing's, was a second behind the formulary's. The next replay took the new order's lines for repeats of the old one's, so its own patient's dose did not count.
The same merge hid that the formulary's log lacked the new order's line.

**Cause.** `continues` took it that no order's lines begin with a call that follows another. But they are sorted by the times of different clocks.

**Fix.** A late call belongs with the lines before it only if the call that it follows was not made again after it, and its request is the same as it was in those lines.

**Test.** `TestANewOrderWithAnOldOnesIDAndPositionCountsWhicheverOfItsLinesIsDatedFirst` and `TestANewOrderWithAnOldOnesIDAndPositionDoesNotHideThatTheFormularysLogLacksIt`.

**Cost.** An application whose repeated call has another request gets N161's refusal again. The pharmacy's bill is the same each time.
A new order that repeats the old one's whole request, and whose line the formulary's log lacks, can't be told from a repeat.

**Reviewed.** A second model read `continues`, and played no case. Both conditions only narrow what N161 joins, so whatever they turn away is read as it was before N161.
A third played 288 cases: a free, priced or controlled drug for either order, the same patient or another, the same position or another, and each system's clock a second slow or fast.
The new dose counted once each time, and no call was made again. In six more, a backup with an order in flight repeated its calls after retention, and each repeat became an incident.
