# N209. Disks that remembered a move, which the other cells had gone on without, gave a hospital two owners

**Showed.** On real processes, with the runbook followed to the letter. A hospital moved from a to b, and both cells were restored from before that. Cell a was unfenced, and served it.
Then b got disks that remembered the move: its true ones were put back, or it was restored once more from a later backup, and unfenced. Both cells served the hospital, and a resend was released again.
If the move had gone the other way, each cell sent its clients to the other for ever.

**Found by** the model that tested the operator's tools.

**Cause.** Homes were compared only as a fence was lifted, and only to tell the fenced cell what it lacked. Nobody asked whether its disks knew of a move that a serving cell lacked.
Disks that are put back meet no fence at all, since the shims remember just that history.

**Fix.** One comparison, `Forgotten` in `engine/dispute.go`, is made in both directions, at both places where disks begin to serve.

- **`unfence`** makes it after its first step, and again before its last (`mover/agree.go`). A serving cell that has forgotten the move is told, and so is fenced, as `move` would have it. The command then exits 1,
  since its logs were fetched while that cell still served. With new logs both cells are replayed, and the hospital's owner gets back the orders of both histories.
- **The roll call** has the other cells as one more witness (`replicad/othercells.go`). A cell that disagrees with one that serves fences itself, whichever of them has forgotten, because it lacks what the other has served since.
  That also stops two owners when a cell that `--risk-two-owners` left out starts again.
- If each history moved the hospital to a different cell, neither move is the later. `unfence` refuses those disks, and the cell is restored from others, or from none.

To let the serving cell win would have spared it a fence. But homes, stays and the marks on copied records all count moves along one history, and each would have had to learn of a second.
To have the shims give up the true disks once another cell had taken the fenced one's word would have cost those disks even where nothing had moved.

**Test.** `mover/agree_test.go`, and `TestTrueDisksThatRememberAMoveWhichAnotherCellHasGoneOnWithoutAreFenced` with real processes. `mover/search_test.go` and `stale_test.go` now check at each turn that no roll call would fence a cell.
The first held on 400 seeds for each of its cases. Both ways back and both directions were played on real processes, with an order served in between: each dose left once, and counted.

**Cost.** A cell that knows of a move, or has ever been unfenced, waits at its roll call for the other cells of its region, and so for 3 s if one is down. It then serves, as it does without a shim, and asks on once a second.
After such a double restore, a cell that was serving is fenced and replayed once more. `Tenancies` and `Testimony` have new fields, and the question between cells may be about every hospital.

**Tests replaced.** `TestACellWhoseDisksWereEmptiedAsksTheOthersWhereTheHospitalsAre` killed and started three replicas of b around `unfence --risk-two-owners`, to get two owners for `move` to find. Cell b would now find them at its
roll call. So the test pauses those replicas instead, and asserts all that it did.

**Reviewed.** A second model saw the tests fail without the fix, and played the first two cases again: in neither does b serve. The replaced test was only read, and it asserts all that it did.
On real processes under load, 31 kills of one to three whole cells during moves fenced nobody (2,276 orders), and six rounds of forgetting moves and bringing back disks that remembered them lost and doubled no call (1,802 orders).
A start took 4.3 s with the other cell dead or paused, and 1.2 s with it running. A rolling restart was not held up. Three things were found in the fix as it first stood, each twice.
A cell whose replicas were all restarted, one at a time, while the other cell was silent never asked it again, so two owners lasted and a dose left twice ([N235](N235-rolling-restart-drops-the-question.md)).
If a restored cell starts over 3 s before every shim, a neighbour that starts with it fences itself though it has lost nothing, and must be replayed too.
And if the disks are a third cell's, the `move` that the runbook asked for works only once the old owner has been unfenced. Until it is run then, the hospital gets 503. The runbook now has it there.
