# B89. `reconcile --guided` left new doubts after a power cycle

**Found by** an independent model's test of the connectors.

**Showed.** A controller's power was cycled during the hold. All ten held orders then went into doubt.

**Cause.** A power cycle closes no socket, so their calls were written to a dead connection.

**Fix.** From library 1 the end of a hold, or its lapse, leaves a mark that goes with every later vote. A shim that sees a newer mark dials afresh before it counts those votes, and keeps the old connection for late replies. So does a standby, whenever it takes over.

**Not chosen.** To close the epoch is not enough, since the shim would open the next on the same connection.

**Cost.** The held calls are handed back once, and leave as their second attempts.

**Tests.** `TestTheEndOfAHoldLeavesAMarkForTheShims` and `TestNoCallGoesOnAConnectionFromBeforeTheEndOfAHold`.
