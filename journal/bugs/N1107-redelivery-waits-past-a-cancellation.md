# N1107. A redelivery that waited for a token left after its cancellation's 202

**Found by** an independent model's test of the connectors.

**Showed.** A request was lost, its first redelivery got 401, and the OAuth provider took 0.9 s. The next redelivery was written 0.15 s after the cancellation's 202, and released the dose.

**Cause.** [N931](N931-redelivery-after-a-cancellation.md)'s fix waited only until the shim had forwarded the vote. Its connector may hold that for a third of `timing.call`.

**Fix.** The 202 waits that long too. It needs no raise.

**Not chosen.** To let a redelivery wait for nothing. A busy set of sockets would then never take one.

**Cost.** Such a cancellation is answered up to a second later. If `timing.call` is 9 s or more, it may get 503 first. The wait counts from the vote, so a shim that is paused *and* then waits for a token can still be late.

**Test.** `TestACancellationIsNotConfirmedWhileARedeliveryWaitsAtItsShim`.

**Still open.** After a pause of 1.2 s, the 202 is given as soon as the shim has forwarded the vote, while its connector may still hold it. `testdata/known-bugs/calls/redelivery_at_a_paused_shim_test.go` shows that answer. The late request itself was not played on real processes.
