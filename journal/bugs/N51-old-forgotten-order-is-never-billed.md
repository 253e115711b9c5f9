# N51. A forgotten order that is older than retention is never billed

**Showed.** In a review of [the replay](R1-replay.md). An order was parked after the backup, and billing stayed away for longer than retention. After `unfence` nothing billed it.

**Cause.** A replay passes over every line that is older than retention, unless the restored cell has that order unfinished.

**Fix.** None yet. To replay older lines is not enough. Nothing shows that billing's log reaches as far back as the cabinet's, since the cell knows of no call that old,
and each order whose bill had been rotated away would be charged twice. Only the rules can tell which old orders still owe a call, and to run them brings back
every one, which is [N28](N28-expired-order-replayed.md). A fix needs the operator's word for how far back each log is whole, and a replay that keeps no record of an old order that owes nothing.

**Test.** `old_unbilled_test.go` among the known bugs, which is expected to fail.

**Cost.** None.

**Still open:** all of it. The runbook has the operator bill such an order by hand.
