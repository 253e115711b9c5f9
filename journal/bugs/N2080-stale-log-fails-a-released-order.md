# N2080. A log that nothing showed whole failed or repeated a backup's pending order

**Found** by an independent model's [test](../test-of-the-horizon.md), on real processes.

**Showed.** The systems lack `settle`. A backup is taken, and the logs are copied, while an order waits at a frozen cabinet. Its dose then leaves, and every disk is lost.
`unfence` took the stale logs with no `--despite`, and the order read 424, which promises that nothing left. In the simulator a payment's debit was made twice in the same way.

**Cause.** The horizon covers only orders that the cell has forgotten. For the others, a call's absence from a log was proof, even where no mark and no shim spoke for that log.

| Option | Verdict |
| --- | --- |
| `--despite` for every such log | It stops each restore of a site without `settle`, though nothing may rest on the log. |
| Put the order in doubt | One with no position has no call's id to doubt, and a doubt would hold its bin, or the whole cabinet under `total`. |
| **Refuse the log if a pending order's next call is not in it** | Chosen. A whole log nearly always has that call. |

**Fix.** `operator/pending.go` gives the sign `SYSTEM:pending`, and `--despite` is the person's word. A marked log with no action gets it too for a first act, since it may be a blank spare's.

**What still passes,** so that honest restores do:

- An order with no position and no act, if the log has acts from after the backup. Under load some such order is always about to be rejected, and only the rules could tell which. A copy that was made while later orders had overtaken it still fails it wrongly.
- A bill or an entry that a marked log with no action lacks. That is also the log of a system that has been away since the cell began.
- A forgotten order's bill or entry. A cell that is lost under load always owes some.

[Logs on a word](../logs-on-a-word.md) has since ended the second, narrowed the first, and proved the rest.

**Tests.** `operator/pending_test.go`, and the simulator's check of short logs.

## At format 14

An independent test of a0470668 showed the rest on real processes: a script's stale log, or a blank spare's, passed with no word. `unfence` now refuses until a script gives `--despite SYSTEM:unproven` for each log that may lack an action.
That costs one flag for each such system, at a site that lost its shims' disks and has no `settle`. The cell still can't tell a stale log from a whole one. `TestAWordIsNeededForJustTheLogsThatMayLackAnAct` shows which logs are asked for.
