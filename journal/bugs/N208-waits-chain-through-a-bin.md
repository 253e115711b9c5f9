# N208. In lanes, waits chained through a bin and its patients, and orders failed with no fault

**Showed.** With real processes and default settings, one bin got 100 orders a second for 10 s, and each patient had ten doses in a row. About half of the 1,000 orders failed as `deadline`, and none got 429.
With two doses a patient at 400 a second, 708 failed. Of 300 orders that a cabinet's outage of 12 s followed, 28 failed.

**Found by** the model that tested the core.

**Cause.** A patient's second dose waits for the first one's reply, and all that is behind it in the bin waits too. So an `ordered` bin goes in rounds, as the one line of `total` does
([O12](O12-total-admits-too-many.md)). But rounds were counted only under `total`, and no single lane was near its limit. The same chain can run through many bins, whether they are `ordered` or not.

**Fix.** Rounds are counted in lanes too, for each chain of waits (`internal/core/engine/chain.go`). A task takes its round from those just ahead of it in its lanes, and saves it, so a restored replica counts alike.
An order gets 429 `lane_full` if it would wait for over 64 rounds, which is the limit of any lane that goes one at a time, or for as many as take 42% of the deadline at the systems' recent pace.
A count for each bin would miss a chain that runs through many. One for each hospital would add up waits that go side by side.

**Test.** `TestWaitsThatChainThroughBinsAndPatientsFailNoOrderThoughAnOutageFollows`, `TestWaitsThatChainThroughInteractingDrugsFailNoOrder`, `TestAChainAtASlowCabinetIsCutShorter` and
`TestAChainIsAsLongAfterARestartAndHasRoomAgainOnceItsFirstRoundIsOver` fail without the fix. `TestWaitsThatDoNotAddUpGetNoOrderRefused` passes either way.
With real processes, every order of the three runs above was dispensed. In 15 s of the peak, with 400 of its orders a second on one bin, none got 429.

**Cost.** New fields in a task and in the state. An order that waits for no other stores nothing more. Any order searches its patient's claims, of which there are at most 256, and a chain's few rounds.
Orders that await the formulary may take their positions in any order. So if over 64 of those in one bin repeat a patient, the next get 429, though they might have fitted into a few rounds.
A lane that goes one at a time takes fewer than 64 orders if its system needs over 0.2 s for a call, or the deadline is short.

A wait for a drug that interacts shows only once the formulary has answered. So what is still open in O12 can also happen in lanes, and is listed there.

**Reviewed.** A second model saw the four tests fail without the fix. No older test's checks were changed. With real processes, the first and third runs above, the second for 6 s, and a chain through six bins then failed no order.
Skewed traffic of 600 orders a second, with 400 more on one bin, got no 429 through a pause of the formulary or of the cabinet for 4 s. In seven runs of a minute, with chained orders and replicas that were killed or wiped while a system was paused,
no order failed, every record agreed with a serial order and with the action logs, no replica stopped by itself, and `status` found nothing wrong at the end. The logs of three of those runs were searched for a divergence, and had none. A full chain outlasted a pause of 14.5 s at the default deadline, but not always one of 4.8 s at a deadline of 10 s: see [N230](N230-rounds-outlast-a-lone-call.md).
