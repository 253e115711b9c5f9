# R7. A mover that died left its hospital on 503 for good

**Showed** in `mover-dies.py`, with and without `held`.

**Cause** A destination that has the last page answers 503 until it is told the outcome, and only the mover told it.

**Fix** Meanwhile each of its replicas asks the source's, once a second, over mutual TLS (`internal/node/replicad/arrivals.go`). An answer
that shows the move to be over is proposed as `learn`.

**Test** `TestAMoveWhoseMoverDiedAfterTheLastPageEndsByItself`.

**Cost** A new protocol on the peer port, which the cells of a region must be able to reach in each other. If they can't, the move waits for the mover as before.

**Reviewed.** A second model read the question to the source against an undo, a later move, and the restore and replay of either cell, and found no way to two owners.
