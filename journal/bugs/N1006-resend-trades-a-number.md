# N1006. A resend that gained one number and dropped another was dispensed twice

**Found by** an independent model's test of [the names of an order](../names-of-an-order.md). That change brought it in, and no release had it.

**Showed.** `[PLAC W5, FILL F9]` came again as `[PLAC P5, W5]`, and two doses left.

**Cause.** To tell the orders `1|2` and `2|3` apart, two orders were one only if one had every number of the other.

**Fix.** That is now asked only if the shared number is of two known kinds, as 2 is there.

**Cost.** None.

**Test.** `TestARenumberedRequestIsItsOrderAsAResendAndAsACancellation`, which fails without the fix.
