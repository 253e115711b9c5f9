# N1008. A renumbered cancellation got 200, and the dose left

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** `[PLAC W5]` was cancelled as `[PLAC P5, W5]`, which the same door refused as a resend of that order.

**Cause.** Two different placer's numbers always meant two orders.

**Fix.** They now do only if the shared number is of two known kinds, or the patient is not named. Resends go by the same test of kinds.

**Cost.** The early cancellation of a next dose that lists the first dose's id, with no type, answers for the first too.

**Test.** `TestARenumberedRequestIsItsOrderAsAResendAndAsACancellation`, which fails without the fix.
