# B86. An idle shim let its token expire

**Found by** an independent model's test of what the code assumes of other software.

**Showed.** After a quiet spell, an outage of the provider for a third of a token's life failed an order.

**Cause.** Only a call or a dial began a renewal.

**Fix.** One timer begins every fetch, and a call that needs a token only brings it forward. With no call waiting, it backs off to a minute while the provider fails.

**Test.** `TestAnIdleShimHasATokenThroughAShortOutageOfItsProvider` fails without the timer.

**Cost.** An idle shim, and a standby, fetch two tokens for each life.
