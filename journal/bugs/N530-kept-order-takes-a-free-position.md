# N530. An overridden order that the cell still had took another's free position

**Showed** at the simulator's seeds 31806388493980 and 31806388495341, two in 5,000: after a replay, a dispensed order had a later position than its client had seen.

**Cause.** A rejected order that is rebuilt takes a position which the logs skip. There is one for each that was forgotten. But the command also gave one to each that the cell still had, and could so run out.
The last then took its override's position, and pushed that on.

**Fix.** Only an order that lacks a position gets one. The cell says its last admission, and an order's line at the formulary has its own. Rules that make no harmless call leave no such line, and can still be pushed on.

**Test.** `TestAnOverriddenOrderThatTheCellStillHasTakesNoFreePosition`, and both seeds are kept.

## A restore of both ends of a move

**Found** by [following the runbook](../following-the-runbook.md), and played again on real processes by an independent model's test of the operator's tools.

**Shows.** A hospital moves after the backup, and both cells are restored. Its orders since the move come back in the old cell, so their final records have another `cell` and `position`. No dose is lost or doubled.

**Cause.** Neither cell remembers the move, and a replay gives another cell's order the next free position.

**Tried.** [N882](N882-restore-reverses-two-orders.md) keeps such orders in their order, but not in their places.

A second attempt had each answer show the cell and position in the ids of its logged calls, which needs no version. Two tests then failed, and rightly.
Three orders read as positions 1, 9 and 3 with one count of `moves`, so a client that sorts as the documents say reverses the last two. That is N882 again, and worse than a changed label. And in a cell that served before it was fenced, two orders showed one position.

**Why no whole fix is possible.** `cell` and `position` give a serial order only together with `moves`, and no action log has that count. A hospital that went away and back with no order in between leaves no line at all.
So some field of such a record must change, as `admitted_at` and `placed_by` do in every rebuilt one.

**Fix.** From library 2 a record keeps `cell` and `position`, and only `moves` may change (`engine/seat.go`). The engine still gives the order the next free position, and goes by that for its lanes and histories. The record shows the *seat* in the id of its release.
The replay raises the hospital's count of moves, as an undone move does, whenever the next seat does not follow the last. So the documented sort gives the order of the replay by construction. If each stay had a dose, and no move was undone, `moves` is the true one too.
A seat of the cell's own is shown only if no other order can show it. That is why the second attempt's two failures don't return.

An order that was in flight at the backup, and whose hospital then left and came back, was discarded and replayed at a new position. The search below found that, and it now goes back to its own.

**Tests.** `TestRecordsKeepTheirCellsAndPositionsThoughBothEndsOfTheirMovesAreRestored` and `TestOrdersKeepTheirOrderThoughTheirHospitalsMovesAreForgotten` fail without it. The first reproduction passes on real processes.
The mover's random search now holds each record against the cabinet's log. Of 400 seeds that restore any cell, 69 changed a seat before the fix, and 7 after its first part. Now 2 of 900 do.

**Cost.** It waits for `upgrade`. A doubt, a timeline and a trace still show the engine's own position for such an order.
The raised count also orders two histories that used to tie. Disks that remember a forgotten move now give way to the next move, where `unfence` refused them. Either way the cell let go of the hospital in the end.
The test of that refusal now makes its tie with three moves, and another plays its old steps.

## Still open

**A second restore.** Both seeds restore a cell while the hospital is away, back it up, and later have it replay that hospital's old orders after all. Their positions are then below its fence's, as are those that a cell gave out twice before it was fenced, so each takes the next.
To tell the two apart, a cell would have to keep for a retention which positions its replays passed over. That was not built.

An independent model's test of the fix, on real processes, found two more remainders. Neither is new.

**A stay with no dose** leaves no line, so the count ends below the one that clients saw, and new orders sort before their answers. The count could jump as the fence is lifted, as positions do. But a hospital that went away and back with no dose there looks like one that never moved, so every hospital's would have to, at every restore. That was not built.

**A backup at library 1** is not raised by `unfence`, so the fix needs `upgrade` first. To raise it unasked would end the rollback to 6b4191c7 at every restore.

An independent model [checked the proof anew](../test-of-the-horizon.md#what-was-left-open). It stands only for the `moves` of a rebuilt record.

**Reproduction.** `testdata/known-bugs/run N530`.
