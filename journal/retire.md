# Retiring a cell

All of a founding cell's hospitals could be moved away, yet it could not go: 7 of 20 new hospitals then got 503, because their ids hash to it (B123).
The founding placement is in every log and must never change, so the hard part is the hospitals that nobody has heard of.

| Option | Verdict |
| --- | --- |
| A new signed placement, handed out with the bundles | It needs the authority's key. Two cells would own the same ids, or none, until every host had the file. The hospitals' cursors and lost times would need a second way to travel. |
| An act that names an heir | It would need its own freeze, receipt, seal, thaw and recall after a restore: all that a move has. |
| **A made-up hospital, the cell's *rest*, that moves like any other** | Chosen. A hospital with no tenancy of its own goes by its rest's. So the freeze holds it, its cursors of events go on, and a restore recalls it, with no new step. |

A rest's pages name the hospitals that still have anything in the source, and no destination takes such a page. So nothing can be left behind, whatever the mover does.
They read every record once, while the cell serves. A grown cell has a rest too, which stands for nobody and marks it as retiring.

## What went wrong on the way

- **The heir must know who has left.** News of a move is only a courtesy, and a cell that missed it would have served that hospital as part of the rest. So the rest's last page has those homes, and a hospital that gets a tenancy undoes the rest's freeze.
- **A made-up home must not be stored.** `move` tells every cell the latest home that it finds. A cell that kept a follower's no longer let it follow, and later took itself to have lost its records. Seed 6 of the test with kills and other moves found that. Such a home is now marked, and nobody keeps it.
- **A made-up home must lose.** A rest's move has a version like any other, which could outrank a hospital's own. So a hospital's own arrival is compared first.

## Restores

A retired cell can't be asked, and can't give records again. The configuration keeps its name and its heir, and nothing else: a list of 3,000 homes would have been exact, but could be lost or stale.
Whatever no living cell remembers to have left it goes to the heir, as from a source with blank disks. The action logs then bring back the doses, since the retired cell's lines still count.
The retired names also count as neighbours, so a last cell's counts of moves still leap at a restore.

To refuse a backup from before the retirement was the other way. It would have made blank disks unrecoverable for good.

## Not kept

The cell's trail of reads, its acts and its export's slots stay on its disks. The records that moved still say who placed or cancelled each order.
