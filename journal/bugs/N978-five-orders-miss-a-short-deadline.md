# N978. Five orders in a row miss a deadline of half a second

**Found** by the simulator's tests of upgrades, at seed 277037345631985 of the raises, and then by CI at seed 129028519903594.

**Showed.** `no progress: cell a saw none of 5 new tasks through`. The cell was healed, and five orders in a row failed for `deadline`. Three draws of seeds in a row met that message, and CI refused the work for it.

**Cause.** The check was wrong, and the cell right. In the second seed the zones are 25 ms apart and a sync takes up to 20 ms. The last order's two lookups took 152 and 127 ms, and the commits around them the rest.
Its vote for the cabinet reached the shim just over half a second after its admission, so no dose may leave. Nothing waited for anything else.

The simulator has long drawn a deadline of half a second. But until [N212](N212-dose-leaves-in-the-slack.md) was fixed, an order could also use the half second that a cell adds for lag.
So that fix halved the time that the check gave, and nobody noticed. [N971](N971-no-order-has-time-to-probe.md) and [N1463](N1463-demand-on-probes-lapses-late.md) were real faults with the same message, which hid this one.
So was [N979](N979-shim-keeps-returning-to-a-deaf-leader.md).

**Fix.** Once a new task has failed in the healed cell, an admin lengthens a deadline of under a second to one second. There are still five tries in all.
The first has half the time that it had before N212, and the others have the same.

**Cost.** A fault that shows only under a deadline below a second, and that a longer one clears, no longer fails this check. N971 and N1463 have tests of their own.

**Wrong guesses.** We first took it that the short deadline was new in the simulator. It was not. We also thought of more tries, but in such a setup nearly every order is rightly late.

**Reviewed.** A second model checked the claim against 3db4aa1d, and had no objection. It noted that the check is slightly looser: below library 2 an order then has 1.5 s, and a failure for any reason but a refusal lengthens the deadline.

**Test.** Both seeds are in `TestUpgradesThatOnceFailed`.
