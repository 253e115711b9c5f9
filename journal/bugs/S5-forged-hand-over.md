# S5. A hospital that was handed to a cell that doesn't exist was lost

**Showed** in `forged-hand-over-loses-a-hospital.py`. The hospital got 503, and no `move` could find it.

**Cause** A step could name any destination, and a `learn` any home. Only the mover checked that two cells share their outside systems.

**Fix** The door refuses an offer or a hand-over to a cell that its configuration lacks, or that has other systems. Homes are sealed as
[pages](S3-forged-page.md) are, so a `learn` can only repeat what some cell has said. `unfence` used to make up the home that ends a move which its cell
had forgotten. It now sends that move's destination an `undo`, which that takes only if the source says that it is fenced.
A hand-over needs the destination's word that it has the last page, by its seal or else by asking it, since records that are copied again can fence a cell.

**Test** `TestAnAdminsTokenCanForgeNoPartOfAMoveAndLeavesATrace`.

**Cost** Such steps get 400 or 409. To end a forgotten move, `unfence` needs its destination to reach the fenced cell's peer ports.

**Tests replaced** `TestAnswersAreAsOpenAPIDescribesThem` offered a hospital to a cell that did not exist, and wanted 204. It now wants 400, adds the cell, and goes on as before.

**Reviewed.** A second model read the door's checks against a step that names other cells, and a sealed word that is used again, and found nothing.
The changed test is as strict as it was, and has one more refusal.
