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
| The destination's time is ahead, so doses would age early | It takes no records while it is over a minute ahead. |
| The source has forgotten an id, and the destination's clock is behind | The source's horizon moves with the hospital. |
| An id expired and was used again, and the hospital returns to a cell with the old record | The old one is marked superseded, so its expiry leaves the index alone. Checking the index at each expiry would cost every order a read. |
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

**Left.** If the mover dies between the hand-over and the receipt, the hospital gets 503 until it is run again. Cells
could finish that themselves, but they have no connection to each other. The receipt is not signed: an admin's token is
trusted to pass on what the source said.
