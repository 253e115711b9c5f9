# N530. An overridden order that the cell still had took another's free position

**Showed** at the simulator's seeds 31806388493980 and 31806388495341, two in 5,000: after a replay, a dispensed order had a later position than its client had seen.

**Cause.** A rejected order that is rebuilt takes a position which the logs skip. There is one for each that was forgotten. But the command also gave one to each that the cell still had, and could so run out.
The last then took its override's position, and pushed that on.

**Fix.** Only an order that lacks a position gets one. The cell says its last admission, and an order's line at the formulary has its own. Rules that make no harmless call leave no such line, and can still be pushed on.

**Test.** `TestAnOverriddenOrderThatTheCellStillHasTakesNoFreePosition`, and both seeds are kept.

## Still open: a restore of both ends of a move

**Found** by [following the runbook](../following-the-runbook.md), and played again on real processes by an independent model's test of the operator's tools.

**Shows.** A hospital moves after the backup, and both cells are restored. Its orders since the move come back in the old cell, so their final records have another `cell` and `position`. No dose is lost or doubled.

**Cause.** Neither cell remembers the move, and a replay gives another cell's order the next free position.

**Tried.** [N882](N882-restore-reverses-two-orders.md) keeps such orders in their order, but not in their places.

A second attempt had each answer show the cell and position in the ids of its logged calls, which needs no version. Two tests then failed, and rightly.
Three orders read as positions 1, 9 and 3 with one count of `moves`, so a client that sorts as the documents say reverses the last two. That is N882 again, and worse than a changed label. And in a cell that served before it was fenced, two orders showed one position.

**Why no whole fix is possible.** `cell` and `position` give a serial order only together with `moves`, and no action log has that count. A hospital that went away and back with no order in between leaves no line at all.
So some field of such a record must change, as `admitted_at` and `placed_by` do in every rebuilt one.

**Left to try.** At a new library, keep `cell` and `position`, and let only `moves` change. The replay would raise the hospital's count at each change of cell, in both cells, and the history would need a position of its own.

**Reproduction.** `testdata/known-bugs/run N530`.
