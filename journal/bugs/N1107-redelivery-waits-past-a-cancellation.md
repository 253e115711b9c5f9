# N1107. A redelivery that waited for a token left after its cancellation's 202

**Found by** an independent model's test of the connectors.

**Showed.** A request was lost, its first redelivery got 401, and the OAuth provider took 0.9 s. The next redelivery was written 0.15 s after the cancellation's 202, and released the dose.

**Cause.** [N931](N931-redelivery-after-a-cancellation.md)'s fix waited only until the shim had forwarded the vote. Its connector may hold that for a third of `timing.call`.

**Fix.** The 202 waits that long too. It needs no raise.

**Not chosen.** To let a redelivery wait for nothing. A busy set of sockets would then never take one.

**Cost.** Such a cancellation is answered up to a second later. If `timing.call` is 9 s or more, it may get 503 first.

**Test.** `TestACancellationIsNotConfirmedWhileARedeliveryWaitsAtItsShim`.

**With a paused shim.** A model that tested this fix paused the shim for 0.85 s. The cell counted its wait from the vote and the connector from the forward, so the dose still left after the 202.
From library 2, each tick looks whether a redelivery's vote has been forwarded or its epoch is over, and the wait counts from the first that finds it so. The answer is 503 after 4 s, where it was after 3.
To have the door sleep instead would need no raise, but each resend of the cancellation would sleep again. `TestACancellationIsNotConfirmedJustAsAPausedShimTakesUpARedelivery` shows it.
