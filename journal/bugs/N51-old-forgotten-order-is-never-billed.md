# N51. A forgotten order that was older than retention was never billed

**Showed.** In a review of [the replay](R1-replay.md). An order was parked after the backup, and billing stayed away for longer than retention. After `unfence` nothing billed it.

**Cause.** A replay passed over every line that was older than retention, unless the restored cell had that order unfinished.

**Fix.** `unfence --whole-since TIME` is the operator's word that the logs are whole from further back. The forgotten orders since then are replayed like any other. One that
the restored cell had seen end stays expired, as does an earlier order under an id that was used again, so [N28](N28-expired-order-replayed.md) holds.

It can't be done without that word. A bill that is owed, one in a file that was left out, and one that a person made by hand and resolved all leave the same logs, and the cell
knows of no call that old. To guess would charge patients twice.

There is a new sign that a log is not whole: it begins after the release of such an order, and has no call of it. That holds without the flag too. An order whose register
call came late was taken for recent, and was billed again if billing's log reached back only as far as retention.

**Test.** `TestAForgottenOrderThatIsOlderThanRetentionIsStillBilled`, which is `old_unbilled_test.go` with the operator's word added, and
`TestAnOldOrderIsNotBilledAgainBecauseItsBillWasRotatedAway`.

**Cost.** A flag, and a refusal that `--despite SYSTEM` passes over. An old order that owed nothing gets a record too, and keeps its id for one more retention: that is what makes it safe
to run the command again. A system whose log is empty raises the sign falsely, if the order may owe it a call.

**Reviewed.** A second model ran it without the flag, and with one that did not reach far enough. The bill was lost with no word, which is [N109](N109-old-bill-is-dropped-in-silence.md).
A file that is left out in the middle is [N108](N108-missing-middle-file-bills-twice.md). Both are now refused. The test differs from the known bug's by the flag, and asks more of the other orders.
