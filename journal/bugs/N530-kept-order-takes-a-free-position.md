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

## A stay with no dose

**Showed** in an independent model's test on real processes. Such a stay leaves no line, so the count ended below the one that clients saw, and new orders sorted before their answers.
A hospital that went away and back looks like one that never moved, so every hospital's count has to jump.

| Option | Verdict |
| --- | --- |
| Jump by a million, as positions do | Wrong if one backup is restored twice. Positions have the shims and the logs for witnesses, and the count has none. |
| Jump only if another cell was restored too | A move that was undone raises the count, and its source alone may know of it. |
| A shown count beside the home's version | Each record and entry would need both, since copies and exports compare a record's count with versions. |
| **Jump to the cell's time in milliseconds** | Taken. A move takes longer than one, and the horizon's wait covers the clocks' error, so no lost history can be ahead. |

**Fix.** `homes.SkipMoves`, as the fence is lifted. One saved pair of numbers stands for all the hospitals with no home entry. The jump comes after the replay's unfinished orders have their positions, so they keep the count that they showed.
To other cells it is a move that was undone, and homes are compared by their arrival first, so a hand-over that someone remembers still wins. A move after the jump outranks every move that was forgotten, where the two could tie before.
A cell whose configuration has no other, and that knows of no move, does not jump. Otherwise every record of a lone cell would show a count. So a second cell that was added in the lost time, released no dose, and is missing from the restored configuration too, is not allowed for.

**Cost.** `moves` has 13 digits after a restore. If a later restore goes back to before that jump, the records that it rebuilds show the count from before it, even for a hospital that never moved.

**Tests.** `TestANewOrderSortsAfterEachAnswerFromBeforeARestore`, and `TestANewOrderSortsAfterAnAnswerFromIdleStaysThatBothCellsHaveForgotten` on real processes. The random search now fails if an owner's count ever falls.
The test of rival moves could no longer make its tie with a lifted fence. It now rolls the cells back with no witness, and its old steps are a case of the test in which disks give way.

## A second restore

**Showed** at 2 of the search's 900 seeds. A cell is restored while the hospital is away, is backed up, and later has to replay that hospital's old orders after all. Their positions are then below its fence's, so each took the next, and pushed other hospitals' orders on.

**Fix.** Package `seats` keeps *vacancies* for a retention: the runs of positions that a replay gave to nobody but the order that the logs have there, and the position of each order that it discarded.
Such an order shows its logged position. The engine still gives it the next, so an order that is pushed on by that shows its logged one too. Only a position that was truly given out twice changes.
An overridden order has no logged position. It takes the last that the earlier replay skipped, which no log can have.

**Tests.** `TestOrdersKeepTheirPositionsThoughTheirCellIsRestoredTwice` and `TestAnOverriddenOrderThatAReplayPassedOverTakesNoOthersPosition`.
Of 1,000 seeds of the search that restore any cell, none changes a seat. Seed 903 failed the new check of the count by one, because that harness lifted two fences within one millisecond of its clock. A restore there now takes one.

## What remains

A rebuilt record's `moves` is in no log. An independent model [checked that proof](../test-of-the-horizon.md#what-was-left-open), and it is in the fault model.
