# N971. A healthy cabinet stayed on probation, since no order had time to probe it

**Found** by the simulator's new test of raises, at its seed 184195380349768.

**Showed.** Every new order failed as `cabinet_unavailable`, though all was well. The deadline was half a second, and an order took over half of that to reach the cabinet.

**Cause.** After a probe that came too late, the next must have more time left, up to half the deadline. Only a reply took that demand back. So if no order had so much time, none ever probed.
That is old, and a formulary that takes over 15 s would show it under the default deadline. The fix of [N212](N212-dose-leaves-in-the-slack.md) made it likely enough for the simulator, by taking half a second from every order.

**Fix.** From library 2, the demand lapses once no order has met it for a whole deadline. We weighed halving it for each order that gives up. A backlog of old orders would then wear it away at once, which is what it is there to prevent.

**Cost.** At worst one more late probe in each deadline.

**Test.** `TestASystemIsProbedInTheEndThoughNoOrderHasAsMuchTimeAsWasDemanded`, which fails without the fix, and the seed in `TestUpgradesThatOnceFailed`.

**Reviewed** by a second model, by reading. Libraries 0 and 1 decide as before. The lapse counts ticks from the start of the last turn, so each new probe brings the demand back, and no step of the clocks can hasten it.
That reading missed how late it can come, which a sweep then showed: [N1463](N1463-demand-on-probes-lapses-late.md).
