# The operator's commands, tested at 3db4aa1d

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

Every run used the unchanged programs as separate processes. Loads were light: 6 to 10 clients with orders, resends and reads, and in most runs cancellations and overrides.
An existing checker held their answers against the records, the action logs, the charts, the lists and the export. Each find had its own check. Causes come from reading the code, and no fix was tried.

## Finds, worst first

Every control passed.

| Id | Takes | What happens | Showed |
| --- | --- | --- | --- |
| [N920](bugs/N920-restore-skips-another-cells-instance.md) | A move, a reassignment, and a restore of both cells | `unfence` passes over an instance that only the other cell calls, and exits 0. Six acknowledged orders read 404, and all six doses leave again, with no incident. | 3 of 3 |
| [N921](bugs/N921-move-drops-doses-of-a-wider-window.md) | A move that stops, and a wider `window` | A dose that counts is gone from the chart after the move. 16 units leave against a limit of 8. | 3 of 3 |
| [N927](bugs/N927-confirm-time-sets-a-right-cell-back.md) | A short freeze, a time typed to the minute, and a reboot | `confirm-time` sets a right cell 50 s back, and a dose then stops counting that much early. | 3 of 3 |
| [N928](bugs/N928-unfence-refuses-logs-of-a-hospital-that-came.md) | A retired instance, a move, and a restore of one cell | `unfence` refuses whole logs, and refuses the log that it lacks. The cause is that of N920. | 3 of 3 |
| [N882](bugs/N882-restore-reverses-two-orders.md) | Two moves, and a restore of both cells | Two dispensed orders come back in the opposite serial order. | 3 of 3 |
| [N925](bugs/N925-revoked-token-vouches.md) | All replicas stop just after `token revoke` | The revoked token vouches for three replicas that run side by side, which is more than the documents admit. | 3 of 3 |
| [N924](bugs/N924-drop-leaves-replicas-that-cannot-start.md) | A mistake | `authority drop` passes though the hosts lack the new `placement.json`. No replica can start again. | 2 of 2 |
| [N922](bugs/N922-dose-is-owed-to-no-billing.md) | Plain use | An order in flight releases its dose after its hospital has lost its billing instance, and stays pending. | 3 of 3 |
| [N923](bugs/N923-export-reports-a-false-gap.md) | Plain use | `export --after` reports a gap where only a cancellation has expired. | 3 of 3 |

## What the documents admit

All five still show.

| Item | Result |
| --- | --- |
| [N270](bugs/N270-blank-cell-is-founded-again.md) | A copy of the folder from before the founding releases a dose again, 2 of 2. It can be narrowed. |
| [N41](bugs/N41-vouched-copy-shares-a-life.md) | A vouched clone's first machine returns, and a dose leaves again, 2 of 2. No rule can close it. |
| [N530](bugs/N530-kept-order-takes-a-free-position.md) | `cell`, `position` and `moves` change in a restore of both ends of a move, and so does the order (N882). |
| A revoked token's `vouch` | It shows as admitted, 3 of 3, and in a wider form (N925). Both look fixable. |
| A revoked replica's key | A client accepts it and sends its token, 2 of 2 (N926). It can only be narrowed. |

## What held

- **`vouch`.** One run had 12 losses of the whole cell under load, with lagging replicas, repeated reboots and emptied disks. It made 28 vouches, each for three running or stopped replicas. All 1,294 orders were right, and none failed unless it was cancelled.
  Eight vouches that had to be refused were refused: an old disk, a blank one, another owner and another host name.
- **`confirm-time`.** Four outages of 2 to 5 hours under load, two of them with a restore, with and without `--passed`, left all 430 orders right. Five more, of up to 200 hours, aged a dose and its record as documented.
  A healthy cell took times 200 s off and declined times 400 s off. These runs shifted the wall clock that each process saw.
- **`found`.** There were 18 runs: six begun before the replicas, six in which all replicas were killed as the right was spent, and six in which the command got a signal. Three of those last lost the right, and `unfence` lifted the fence as documented. All 18 then served.
- **Keys.** One run on six hosts replaced the authority, with a renewal, a revocation, a backup and a crash at each step. All certificates then expired. Open connections went on, a pause brought 503s, and the cell was ready about 2 s after a renewal. None of its 820 orders failed or was wrong.
  Three more rotations passed each step, but their orders were not checked.
- **`resolve`.** Two runs without `settle` gave 190 true resolutions, in random order, often two at once, and across killed replicas. Of 2,992 orders none was performed twice, each bin kept its order, and `reconcile` raised no incident. All 52 forecasts that were compared came true.
  With replies being lost, 54 orders failed as `formulary_unavailable` and 3 at their deadline. Those were not traced one by one.
- **Reassignment and restore in one cell.** Four runs made 36 reassignments of all four systems under load, and 8 restores from before them. All 2,665 orders were right, and `unfence` took every log.
- **`export --after`.** 56 exports under load and kills gave each of 2,992 orders once.
- **A wider `window`.** A resend of an expired order stayed refused, also after a move. A restore from before the widening demanded `settings --apply`, and then counted the older dose.
- **Resolutions in the lost time.** Three, of which two were false, came back with the log's replies, and no call was repeated.

## The leads

| Lead | Result |
| --- | --- |
| An order may be deferred to nobody. | True (N922). The loss of a register holds: controlled orders fail and release nothing. |
| `export --after` may report a false gap. | True (N923). |
| A widened `window` lacks doses whose records are kept. | False within one cell, where the documents are now too modest. True across a move (N921). |
| A restore from before a reassignment. | It holds in one cell, and breaks with two (N920). |
| `authority drop` does not check `placement.json`. | True (N924). |
| Rebuilt orders are out of serial order. | True (N882). |
| An expired certificate keeps its connections. | True, as documented, and no answer was wrong. |
| A paused shim may send a call after it was resolved as never performed. | It did not, in 5 tries over `http` and 5 over `lines`. |

## Small things, each seen once

- A node with an expired certificate logs the same error every second, since the text that it compares has the present time in it.
- After a rotation, the copy of `keys/ca.key` that backups.md has the operator keep is stale, and `restore --configuration` exits 1 on it. The steps for a rotation do not say to copy it again.

## Not tried

- By the code, N920 also follows from blank disks in both cells, and then for a move of any age.
- What `--despite` does to the orders in N928 and in the second form of N920.
- A table that lists a hospital, but not its present cell, seems to send that hospital to the general instance with no warning. This was seen only after a restore, in N920.
- `confirm-time --passed`, as the steps of a restore give it, goes to every cell. It may age the doses of a healthy cell that has followed a wrong step.
- An `authority drop` that is killed between its two writes may keep the old key, and refuse to run again.
- `restore --configuration` beside one cell's damaged backup, token commands with a cell down, `resolve --redeliveries`, `total` ordering, and any of these commands at thousands of orders a second.
