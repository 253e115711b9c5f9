# N210. `confirm-time` resent a stale time while it waited, and set a healthy cell back

**Showed.** The command was given the true time and `--patience 10m` while the cell was down. The replicas started 320 s later, with right clocks, and the cell stepped back by 322 s.

**Found by** the model that tested the operator's tools, with real processes.

**Cause.** The act was built once, and its bytes were resent for the whole patience. A cell takes a time that is over five minutes old for a correction.

**Fix.** Every 20 s the command states the time afresh, with what has passed added, under the same act's id.

**Test.** `TestTheStatedTimeRunsOnWhileACellIsAway` fails if one statement is resent for the whole patience.

**Cost.** None.

**Reviewed.** A second model saw the test fail with one statement resent, and reran the first case with real processes. The testing model also left two replicas running for 325 s, froze them for that long while the command was sending,
and thawed them after the command had given up and the other three were serving. The cell was never set back, and took at most one such act. Nothing was found.
