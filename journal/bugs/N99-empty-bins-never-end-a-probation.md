# N99. After a short outage, a backlog of orders for empty bins fails

**Showed.** In the simulator, under `total`, with every bin empty. Billing was away for 14 s, and 20 orders failed after it was back. Under `lanes`, with the register away for 5 s,
150 of 300 controlled orders fail so. With doses in the bins none does.

**Cause.** A system on probation lets one order at a time call the cabinet, and only its own reply ends that. An order that finds its bin empty never calls it. So such orders go
one after another until one of them gets a dose, and the rest may reach their deadline.

Admission did not count that queue. So while orders came faster than one for each turn of the cabinet, they went on failing for as long as the bins stayed empty:
4,044 of 4,554 in the first test below. Under `total` the orders behind them failed too.

**Fix.** The engine counts the orders in a row that needed a system, called the cabinet, and then did without it (`Spared`). From eight on, a system on probation counts at admission as taking
one order in each round (`overfillsProbation` in `internal/core/engine/backlog.go`). Any reply of the system clears the count, so an ordinary outage refuses no more than it did.
Still only one dose may probe.

**Test.** `TestOrdersForBinsThatHaveLongBeenEmptyDoNotFailDuringOrAfterAnOutage`, `TestUnderTotalOrderingAFewOrdersForEmptyBinsFailNoOthersAfterAnOutage` and
`TestBinsThatRunEmptyDuringAProbationGetOrdersRefusedAndFailNone` fail without it. The two `TestEmptyBins...` tests beside them show who is not refused.

**Cost.** A new field in a system's health. After eight such orders, a probation admits only 35 to 70 orders that need the system at a time, until it replies.

**Still open:** the orders that were admitted before eight had found their bins empty, as when the bins run out just as the outage begins. `empty_bins_on_probation_test.go` shows it.
Also, under `lanes`, if under a quarter of the orders are controlled. Either takes some hundred controlled orders in a row that find no stock. They end `failed` where they would have been `rejected`.

**Why not more.** Until the cabinet replies, a cell can't tell a register that is back, and bins that are empty, from one that hangs, and bins that are full. A new connection and a void
both come from a register that performs nothing. In the second case only one dose may leave, so in the first, too, only one order at a time may call the cabinet. That leaves refusal.
But before any bin has been found empty, this backlog is that of any outage, and to refuse it would turn away all but 60 or so orders in each. And admission can't tell which orders
are controlled, so to refuse for a register that few need would hold the whole cell to a hundred orders a second, for the sake of orders that get no dose either way.

**Reviewed.** A second model ran the known bug's test, which fails as it says, and sees no fix left. They tried letting every order go on once eight in a row had found their bins empty.
That test then passed. But when the bins were full again, 36 controlled doses left before the register could answer for any, where one does now. To let only the orders for a bin that was just found empty go on
has the same flaw, since it may be filled at any moment, and does nothing for other bins. They also weighed, and did not build, a probe that needs no dose: to ask `settle` about a call that was answered long ago.
A register can look that up and yet perform nothing, so each such answer would let out a new batch of doses. And it needs `settle` and an earlier call, and that test has neither.
What is lost here is the reason on an order that gets no dose either way. Each of these would pay for it with doses that have no entry.

## Refusing on every probation, tried

We deleted the count of empty bins, so that any probation admits only what can go one at a time. The known bug's test then passed.
But with full bins, an outage of 5 s then admitted 36 of 300 controlled orders, where all 300 are served today, and `TestEmptyBinsGetNoOrderRefusedInAnOutageOnceADoseHasLeftAgain` failed.
Nor is it a whole fix. At the peak over 300 orders await the formulary as an outage begins, and if all of those are for empty bins they need over 30 s. It was not kept.
