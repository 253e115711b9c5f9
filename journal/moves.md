# Moving a hospital

**The problem.** A resend must get the same answer and a dose limit must hold, in a cell that never saw the order. A
week of records is too much to copy while orders wait, and the mover can die at any step.

**The source decides.** The first plan had the destination begin a move, and both cells cancel it. That needs an order
between two cancels and a fence at each. Now the source numbers the move, and ends it with one entry that gives the
hospital's home that number: under the destination's name, or, to undo, its own. Every late or repeated step is then out
of date. The receipt is just that home. The mover keeps no state, and asks the logs where things stand.

**Nothing is taken back.** A final record is true wherever it is kept. So an undone move leaves its copies to expire, and
the next attempt goes on from the slot that it reached. Charts are not copied: they change while the copy runs, and they
follow from the records. A copied dose takes the destination's position at that moment, which keeps doses in order when a
hospital comes back.

| Trap | Answer |
| --- | --- |
| The destination's time is ahead, so doses would age early | It takes no records while it is over 10 s ahead. |
| The source has forgotten an id, and the destination's clock is behind | The source's horizon moves with the hospital. |
| An id expired and was used again, and the hospital returns to a cell with the old record | A key beside the old one marks it as superseded, so its expiry leaves the index alone. Checking the index at each expiry would cost every order a read. |
| A hospital that keeps moving keeps its records for ever | A record past retention is not stored, and raises the horizon. |
| The mover dies while orders are held | The source undoes the move after 50 ticks. |
| Pages arrive twice, late or with a gap | A page must start at or before the last slot copied, and a record already held is skipped. |

**At the peak.** One cell took 3,000 orders/s with heavy skew, a second was added, and the largest hospital (18% of
orders) moved three times. Its orders were held for 0.61, 0.56 and 0.58 s, nearly all of it the drain. Its worst added
wait was 694 ms. Of 133,918 orders none failed or met a 503, and the audit was clean. The copy read about 12,000 slots a
second, on a machine overloaded by other work. At that pace a week of Larchfield, 14 million slots, would take 20 minutes.
An index by hospital would shorten that, and cost every order a write.

**Checked** by one simulator seed in eight, with movers that die, stall and race each other, and steps that arrive seconds
late; six planted bugs, all caught; and `chaos --cells 2`, which kills the real mover and replicas on both sides.

**The audit had to change.** It guessed the order between two cells' orders from real time. In 10 of the first 3,000
seeds it reported violations, because an order that was being resent throughout a move can't be placed by time. Records now
carry `moves`, and the audit replays the order that they claim. It also checks that claim: one cell for each count, counts in
step with positions, and real time across cells, none of which it checked before. Those seeds then passed with no other change
to the cells, so a serial order existed all along.

**Since then** a destination [asks the source](bugs/R7-mover-dies.md) how a move ended, and pages and homes are [signed](bugs/S3-forged-page.md).

## When a cell is restored

A restored cell may have forgotten moves, and then two cells served one hospital, or none did.

**Ask the others.** Every move is known to its other end, so the first step of a replay carries the latest homes that the other cells
know. We considered having cells ask each other at every start. They have no connection to each other, and one cell's outage would
then stop the rest. Since [N209](bugs/N209-disks-remember-a-forgotten-move.md) they do ask, and wait no longer than for a shim.

**Copy again, and don't hand back.** A hospital that arrived in the lost time could have been given back to the cell that it came from.
But a cell that takes a hospital back on somebody's word is a second way to become an owner. Instead the home says where it came from,
that cell still serves pages, and the restored cell goes back to just before the move. The usual pages and receipt then do the rest.

**A hand-over beats an undo.** A backup that is taken during a freeze times that move out once it is restored, and so has the same
version as the true hand-over. Homes are therefore ordered first by the move that brought the hospital, and only then by version.

**Two owners are not merged.** If a fence was lifted without asking, both cells may have dispensed. `move` then fences the one that
forgot, and exits 1. To pick a winner quietly would lose acknowledged orders with nobody's consent.

**Left.** If the cell that a hospital came from has been restored too, the copy brings only what that cell still has, and the action logs the rest.
