# N931. A redelivery left after its cancellation's 202

**Found by** two independent models, in tests of the core and of the clients and connectors.

**Showed.** A cabinet with `idempotency` lost a request, and its shim was paused for 0.8 s. A cancellation got 202. The shim then sent the call again, and the dose left.

**Cause.** The redelivery had been voted for before the cancellation, and no vote can be recalled.

**Fix.** The 202 waits until the shim has reported that vote as forwarded, or its epoch is over. After 3 s the answer is 503, and the cancellation is sent again. It needs no raise.

**Not chosen.** A recall would reach the shim after the vote.

**Cost.** Such a cancellation takes one more read, whatever `Prefer: wait` says. The dose may still leave, since its call is out: a request can be anywhere between the shim's core and the cabinet at the 202.

**Test.** `TestACancellationIsNotConfirmedWhileARedeliveryWaitsAtItsShim`.
