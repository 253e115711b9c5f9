# R3. A released order ended as `rejected` after a restore

**Showed.** `released-order-ends-rejected.py`, with both orderings.

**Cause.** The formulary was asked afresh, so the rules took another path.

**Fix.** The [replay](R1-replay.md) takes the formulary's reply from its log.

**How does an order end whose logged call the rules don't reach?** The same replies are not quite enough. A log dates a dose a little after its admission, so at the edge of
the window the chart differs, and a cell may have served before it was fenced. So the rules can ask whether a call is in the log (`Call.Logged`). The pharmacy's then reject nothing
before the cabinet, and take `daily_total` from its line. Such an order ends as it did, and is billed and registered. For rules that don't ask, the engine raises an incident, which amends
the history at once, and the task ends as `unexplained` and never as `rejected`.

**What if the cell has already used a position that the logs hold?** Its own records stand, since they are final. The replayed order takes the next free position, and so do those
after it until a gap takes up the difference. Positions stay unique, and the replayed orders keep their order. Their calls keep their logged ids, so `reconcile` still knows them. A resend that
such a cell failed stays failed, and its lost release is an incident that counts.

**Test.** `TestAnOrderInFlightTakesTheFormularysLoggedReply`, `TestAReleasedOrderIsDispensedThoughTheChartWouldNowRejectIt`,
`TestATaskWhoseRulesDoNotReachItsLoggedCallIsAnIncidentAndIsNotRejected` and `TestACellThatServedBeforeItWasFencedUsesNoPositionTwiceAndCountsEveryDose`.

**Cost.** As for R1. No order is `rejected` for the reason `fenced` any more, so the doors' words for one are gone, with their test.

**Reviewed.** A second model tried rules that change their state before they reject, and found [N26](N26-unexplained-task-keeps-its-changes.md). The tests of displaced orders were
compared with those that replace them.
