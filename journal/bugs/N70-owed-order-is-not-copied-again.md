# N70. An order that an unfinished move had copied back was left out of the next copy

**Showed.** In the work on [N52](N52-copied-state-is-changed-again.md). A hospital moved with a parked order, a move back began, and its cell was restored. After `unfence` the
cell lacked the order. It could come back only from the logs, and was never billed if it was older than retention.

**Cause.** The move back put the order in the first cell's queue, in place of the copy that was left behind there. A copy that is made again reads only slots, and its last
page did not wait for the tick that clears the queue of a move that was undone.

**Fix.** The last page waits until the whole queue has been cleared into slots.

**Test.** `TestAnOwedOrderThatAnUnfinishedMoveCopiedBackIsCopiedAgain`.

**Cost.** None.

**Reviewed.** A second model read it against the clearing of the queue and the undoing of the move back, and ran its test. No other case with a parked order was run.
