# N108. `unfence` billed twice if a middle file of billing's log was left out

**Showed.** In the work on [N51](N51-old-forgotten-order-is-never-billed.md). The command took the first and the third file with no complaint.

**Cause.** Billing's replies carry no count, and no call follows a bill. So a bill in the missing file looked like one that was still owed.

**Fix.** `Recovery.Owes` says which calls a task's logged replies make certain. One that the log lacks, and that fell due between the end of one file and the start of the next, is a sign that the log is not whole.
See `operator/owed.go`.

Lines that were cut out of one file, or files that were joined with one left out, still give no sign. The same lines come from an honest billing that hung and lost those calls, so the contract leaves that to the operator's word.

**Test.** `TestAMissingMiddleFileOfBillingsLogIsRefused`.

**Cost.** A refusal, which is false if a bill was truly lost just where the log was rotated, or if billing began a new file after an outage and the cell was lost before it had caught up. `--despite billing:2` passes over it, and the simulator's operator, who rotates at a random line, always does.

**Reviewed.** A second model tried whole logs with bills pending, rotated at each line and with an empty last file, and none was refused: `TestBillsThatWerePendingAtTheLossAreNoSignWhereverTheLogWasRotated`.
A stand-in that restarts appends to its file, so it makes no seam. The second false refusal above was added from reading: its logs are those of a missing file. The simulator's `--despite` names only this new sign, and the
cell only records it, so no earlier check is weaker.

**Reviewed.** A third model looked for a way to drop the false refusal after an outage, and sees none that is safe. A later file that begins with old bills looks like billing catching up, but it also follows a missing file in which
billing began to catch up, and to go on would then bill twice. The file that billing begins at the runbook's restart has no call of the fenced cell, so it makes no seam.
