# N530. An overridden order that the cell still had took another's free position

**Showed** at the simulator's seeds 31806388493980 and 31806388495341, two in 5,000: after a replay, a dispensed order had a later position than its client had seen.

**Cause.** A rejected order that is rebuilt takes a position which the logs skip. There is one for each that was forgotten. But the command also gave one to each that the cell still had, and could so run out.
The last then took its override's position, and pushed that on.

**Fix.** Only an order that lacks a position gets one. The cell says its last admission, and an order's line at the formulary has its own. Rules that make no harmless call leave no such line, and can still be pushed on.

**Test.** `TestAnOverriddenOrderThatTheCellStillHasTakesNoFreePosition`, and both seeds are kept.
