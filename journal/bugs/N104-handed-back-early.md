# N104. An order failed a little before its deadline if its shim misjudged the time

**Showed** in a search of the simulator, on review of [C13](C13-woken-shim.md). The orders of one bin waited until just before their deadline of 4 s. Then the cabinet's shim had its
counter jump, or its messages to three replicas were suddenly held up, by up to 1.9 s. In 9 runs of 1,500 an order failed as `deadline` up to 0.55 s early. No dose of theirs left.

**Cause.** The shim errs early by the jump or the delay, and hands the call back. If a later call of its bin was out by then, the engine failed the order at once, even if that call was handed back too.
A delay that is steady on every link does no harm, since the news of that takes as long to reach the cell. One of over `timing.silence` closes the epoch.

**Fix.** The shim's word no longer fails an order: only the cell's own time does (`takeBackLate` in `internal/core/engine/deadline.go`). The call waits while later calls of its bin are out.
If they all come back, they are all made again, in order. If one is performed, this dose can't be released in order any more. It then leaves the bin's lane, so that it holds up no
other dose there, and its order fails when its deadline comes.

That last order is still not dispensed, though a shim that knew the time would have sent it. The shim can't tell a jump from a pause, and must not send a dose that may be late. To close the epoch, hold the
call at the shim, or hand back the bin's later calls too would each starve a backlog on slow links, whose oldest order is always about to miss its deadline.

In 1,200 runs of a search like the first, no order ended early. Without the fix, 163 of those runs had one that did.

**Test.** `TestAJumpOfAShimsCounterFailsNoOrderBeforeItsDeadline`, `TestCallsOfOneBinThatAreAllHandedBackEarlyAreMadeAgainInOrder` and `TestALateCallIsNotMadeAgainBehindALaterOneOfItsBin`.

**Cost.** `Call.handed_back` takes the place of `Task.overdue`. An order that is handed back keeps its claim on its patient, and its place for billing and the register, until it fails.

**Tests replaced.** `TestALateCallIsNotMadeAgainBehindALaterOneOfItsBin` and `TestAnOrderThatItsShimFindsLateFailsAndLeavesTheCabinetInGoodStanding` demanded the early failure. They now demand that
the order is pending until its deadline and fails then, and still that its call is not made again.

**Reviewed.** A second model found that this fix made the engine panic: see [N126](N126-answer-behind-a-handed-back-call.md). With that mended, 1,313 runs of a random search of the engine found nothing more. They handed
calls back among doubts, settling and closed epochs, under both orderings, with a restore after every entry. Some had a tenant frozen for a move, or a fence and a replay, from a backup or not. About 320 also had false words from people
and shims, and looked only for a panic or a broken invariant. The others looked for a second dose, a bin out of order and a stuck order too. No move was taken past its freeze.
The two replaced tests are as strict as before. So is the simulator's test, which was also changed: it now waits for the order to end, and its earlier form passes too.
