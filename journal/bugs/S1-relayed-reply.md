# S1. One replica's key released an overdose in another cell

**Showed** in `other_cells_key_test.go`. With a key of cell b, cell a dispensed 1,000 of a drug whose limit is 8, charted a dose that never left, and lost its cabinet to junk.

**Cause** A shim reported in its own name whatever one replica asked it to relay.

**Fix** The shim marks a relayed reply with the cell that asked, passes on only calls of its own system, and takes at most 256 KiB from a replica at a time.
The engine never takes such a reply as an answer. It is proof only about a task that has been in that cell, which a home's `departures` tell
however many moves ago that was, and only within the hospital's share of the incidents, so it can't halt a cell.

**Test** `internal/core/engine/relay_test.go` and `internal/core/shim/relay_test.go`.

**Cost** `Reply` and `Home` have a new field each. A cell's key can still bring false proof about the orders that have been in that cell, as SECURITY.md says.

**Reviewed.** A second model read the relay across two moves and a move back, and whether its proof can answer a call or take a dose off a chart, and found nothing.
SECURITY.md did not say that a corrupted cell can still misuse an outside system that it shares, under another cell's ids. It does now.
`TestASecondReplyGoesToTheCellThatSentTheCall` shows that a shim forwards such a call, and why it must: a bill that has moved keeps its id, and only the cells know where it is. It takes three matching votes.
