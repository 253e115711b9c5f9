# N453. The simulator's operator did not wait as the cell told it to

**Showed** in 1 of 30,000 seeds, 35735256134055, as no progress. All five clocks were 13 days ahead from the cell's founding, for longer than its retention.

**Cause: the check.** The cell had refused every order as too old, but had taken a cancellation, and then let it expire. A cancellation that overtakes its order has only the cell's date.
So `confirm-time` declined to go back, and said until when, as docs/operating/outages.md#clocks describes. The simulated operator only asked again. Orders never bring this about there, since their clients' clocks are right.

**Not chosen:** to give such a cancellation no date. Its date is what keeps its order out if the window is widened after it has expired.

**Fix.** The operator stops the cell until that time, and the same progress is then demanded. It does so only if most clocks were wrong and a cancellation was sent.

**Reviewed** by a model that did not write it. The cell's word on how long to wait was believed, and is now held to how far three clocks were ahead.
The kept seed no longer came to that refusal, so `TestACellThatForgotACancellationWhileFarAheadServesOnceItsOperatorHasWaited` does.

## The cell was at fault too

To make the operator wait mended the check and left the fault. One cancellation could keep a cell halted for as long as its clocks had been ahead, less a retention, whatever its operator said.

**Fix.** From library 2 the dates of expired cancellations are kept apart from those that senders gave. They bar an order as before. But they keep no time from being set back,
and a confirmation lowers them to the confirmed time, since every such cancellation came before then. A date that a sender gave still stands, since its order may have been dispensed.

**Not chosen.** To move them back by the whole step would serve every right date. But a false step forward can expire a cancellation within seconds, and its order would then be dispensed.

**Cost.** An unknown order that is dated before the confirmation gets 422, as after a restore. One that is dated ahead, and whose cancellation a false time has expired within minutes, is let in. It waits for `unidose upgrade`.

**Tests.** `TestACancellationThatExpiredFarAheadDoesNotKeepTheTimeFromBeingSetBack` plays both libraries. The simulated operator no longer waits, and its scenario is now
`TestACellThatForgotACancellationWhileFarAheadServesOnceItsTimeIsConfirmed`.
