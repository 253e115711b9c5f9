# N216. A cut of just under half the deadline failed orders, though no reply was lost

**Showed.** With real processes, packets between a shim and a formulary without `settle` were dropped for 14.4 s. Some 20 orders failed as `formulary_unavailable`, 5 s after the link was back.
Their calls reached the formulary at second 28. The same cut at a cabinet without `settle` held a busy bin until second 28, and 7 orders failed as `deadline`.

**Found by** the model that tested the core.

**Cause.** What is written as a cut begins stays in its socket, and TCP doubles its wait between retransmissions. So a cut can hold a call or a reply for twice its own length.
A task gave up a read-only call after half the deadline and one `timing.call` ([C10](C10-short-formulary-outage.md)), to spare the tasks behind it.

**Fix.** A task without a position has none behind it, so it now waits for its whole deadline (`holdsOthersTooLong` in `internal/core/engine/tick.go`). Under `lanes` that is every order that awaits the formulary.

**Test.** `TestAFormularyCallInDoubtThatHoldsUpNobodyIsWaitedForUntilTheDeadline`. With real processes, two such cuts at the formulary then failed no order.

**Cost.** Under `lanes`, an order whose formulary reply is really lost fails after 30 s, and not 18.

**Tests replaced.** `TestAFormularyCallThatStaysInDoubtFailsItsOrder` now runs under `total`, with its steps unchanged, as `TestUnderTotalOrderingAFormularyCallThatStaysInDoubtFailsItsOrder`.
The new test checks the failure under `lanes` to the tick, and that a reply after it releases nothing.

**Still open:** at a system without `settle`, a cut of over a quarter of the deadline may hold a call until near the deadline. Orders behind it in a busy lane can then fail, and so can an order that awaits the formulary
under `total`. On loopback that takes a cut of 14.1 to 15 s. `cut-holds-a-reply.py` shows it: 23 of 60 orders failed, and none after a cut of 12 s.

We tried capping the wait on the shim's sockets at 1 s, with `TCP_RTO_MAX_MS`, and orders still failed. A busy lane nearly always has a reply on its way, and only the system's own machine can send that again.
The cap also needs a `TCP_USER_TIMEOUT`, or the kernel gives up the connection sooner, and that in turn slows the finding of a dead peer. So it was left out.
The call can't be made again, and to pass it would break the lane's order.

**Reviewed.** A second model saw the test fail without the fix, and read that the old one keeps its steps under `total`. With real processes, four cuts of 14.3 to 14.8 s at the formulary failed no order. In two of them calls were held until second 28,
and one such cut without the fix failed 18. A formulary without `settle` that was killed, hung and then killed, or lost a fifth of its replies stopped the doses for no longer than its outage. What is still open was not played.

Another model, which did not write the change, checked that the two tests are together as strict as the one that they replace. The old steps are unchanged under `total`, and fail if the call is given up a tick sooner, a tick later or never.
The new test fails if the old rule is put back, or if the order does not fail in the formulary's name at its deadline. Both keep the checks that the call is not made again, and that a late reply releases nothing.
Only the time of the failure under `lanes` differs, and that is the fix.

## Prompting the other machine, tried

If the shim could make the system's kernel send its reply again sooner, this would be mended. We cut five sockets for 14.7 s on Linux, each with a reply on its way.
On one we did nothing, and on one we had a keepalive each second. Once the link was back, the others sent a blank line ten times a second, or that with a changing window, or closed their sending half.
All five replies came at 26.7 s. So none of those moves the other machine's timer. That leaves `settle`, or a lower cap on the wait at the system's own machine.
