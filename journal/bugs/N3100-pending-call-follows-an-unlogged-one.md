# N3100. A pending order repeated a call that followed one which the log lacked

**Found by.** The simulator, once it restored cells with spares. The spares have no part in it.

**Showed.** With short logs, an order's register entry was made twice. The operator had passed over the cabinet's missing call, and was never asked about the register's log.

**Cause.** `unfence` worked out a pending order's next calls from the logs' lines alone. The order goes on from what the cell knows, which here was a release that no log had.

**Fix.** The calls that the cell knows to have been performed count too, so the register's log gets the sign `pending`.

**Test.** `TestAPendingBillNeedsAWordThoughOnlyTheCellKnowsOfTheRelease`.
