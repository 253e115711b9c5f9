# An independent model's test of the horizon and the mark

It tested [the rule](horizon.md) on real processes, with `orders.ahead` at 6 s and every replica's and shim's disk lost. Each run had four orders that were dated 5 s ahead.

| Run | Result |
| --- | --- |
| With `settle`: logs from the backup's time, and one system's log as another's | Refused |
| The cabinet is down as the cell is fenced | `status` names its shim. An early copy is refused, and one from after its restart passes. |
| The leader is killed during the wait | The command goes on, and ends after 16 s. Every resend gets its record. |
| Without `settle`: a backup at 200 orders a second, and whole logs | It passes with no `--despite`, and replays 555 orders. |
| Without `settle`: stale logs | The forgotten orders get 422. **The pending one, whose dose had left, read as failed:** [N2080](bugs/N2080-stale-log-fails-a-released-order.md), now refused. |

No call was made twice in any. Two cells amid a move, and steps of the clocks under the fence, were run only in the mover's tests and the simulator.

## What was left open

- **`--lost-at` before the backup.** The cell could know it to be false. But to refuse it, or to wait from the backup, stops each drill that backs up and then names a time some minutes back. It is an attestation, and the fault model now says what a false one costs.
- **`reconcile --guided`** goes by the typed word. The file's state can only add a refusal, so no date makes a log pass. It stands.
- **N981's note** was only read. A revocation that can't reach the place says so, and the guarantees name that limit. It stands.
- **N530.** No log has `moves`, so a rebuilt record's count can't always be right. That proof stands, and is in the fault model. The count for new orders, and positions after a second restore, have fixes that are not built, and stay known issues.
  The count also decides which of two cells' histories of a hospital is the later, so to raise it at every restore needs its own design.

## The replaced tests

**The simulator's check of short logs had been weakened, and the product was at fault too.** The first form was wrong to take a debit for a payment's first act.
But in seed 141515742955404, at 6990d6a7, a ledger without `settle` was debited twice, and the operator was asked nothing about its log. The corrected check excused every such repeat.
It now excuses one of a task that the restored disks have unfinished only if the operator had to vouch for that system's log. Later changes have shifted both seeds. With short logs in every run and the fix taken out, it fails the payments example at seed 1001.

`TestAnIdleCabinetsEmptyLog…`, `TestAnEmptyLogIsRefused…` and the tests of a copy's dates have successors in `marks_test.go` that check the new bounds.

**Changed with N2080.** The operators of the simulator, of the ward's and the mover's tests, and of the outsider's restores give `--despite SYSTEM:pending` where there is no mark. They check the same afterwards.
