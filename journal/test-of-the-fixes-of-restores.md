# A test of the fixes of restores and backups

This is an independent model's report, as it stood when the test ended. The [known issues](../docs/known-issues.md) say what is still open.

An independent model read the fixes and tried to break them, with unchanged programs run as separate processes. It began at ed29304c and ended at 392ab5e4.

## What held

- The reproductions of B16, B17, B21, B26 to B28, B31 to B34, B54, B62, B63, B70 and B93 to B95 all pass: 17 of 17, each run once in its default form.
- Nine sites were lost under load, each with about 250 orders and three cabinets, one of them idle. They were restored with and without the shims' disks and `settle`, and given whole copies of the logs. Eight passed `unfence`; the ninth is find 1.
  In those eight every order was sent again. No dose, bill or entry was doubled, and there was no incident. In the five whose answers were read, new orders were served at once.
- Three of the eight were from backups that 3db4aa1d made. All verified and restored.
- With two cells and a move in the lost time, the source, the target and both were restored. Each time 12 of 12 resends got 200, nothing was doubled, both cancelled orders were held back, and new orders were served.
- Three loops of backups ran side by side. 60 backups passed, 22 were killed on purpose, and none failed. All 50 runs of `--verify` among them passed, and the last backup restored.

## Finds

Each repeated, and passed with its trigger left out. The first two are new with the fixes. The others are ways past a fix, to a fault that 3db4aa1d has too.

| | What it takes | What happens | At 392ab5e4 |
| --- | --- | --- | --- |
| 1, [N883](bugs/N883-idle-cabinets-whole-log-is-refused.md) | An idle cabinet's hospital has an order rejected for its dose in the lost time. The shims' disks are lost, or that is the only order and the loss follows at once. | `unfence` refuses whole logs. | Open. The first form is documented. |
| 2, [N884](bugs/N884-new-hl7-orders-read-as-early.md) | An HL7 sender writes ORC-9 in local time west of UTC with no zone, or to the minute. | Its new orders are refused after `unfence`. By the code that lasts for hours, or for up to a minute. | Documented |
| 3, [B16](bugs/B16-empty-log-passes-unfence.md) | The shims' disks are lost, and a copy stalls at 0 bytes while it is open. | 10 of 10 bills are doubled. | Fixed |
| 4, [B17](bugs/B17-old-logs-pass-unfence.md) | A log is old, and its shim is down during `unfence`. | Of 10 dispensed orders, the 5 dated 2 minutes ahead leave twice, and 5 are told to order anew. | Fixed, but see 11 |
| 5, [N885](bugs/N885-cancelled-order-dated-ahead.md) | A cancelled order is dated 2 minutes ahead, and the restore is prompt. | Its dose leaves. | Documented |
| 6, [B27](bugs/B27-restore-forgets-a-cancellation.md) | A backup at library 0 is unfenced without `upgrade`. | A cancelled dose leaves, and an archive skips 5 of 8 new orders. | A warning and a step in the runbook were added. |
| 7, [B16](bugs/B16-empty-log-passes-unfence.md) | One backup is restored twice, with shims that began blank the first time, and a log's copy is empty. | 10 of 10 bills are doubled. | Fixed |
| 8, [B16](bugs/B16-empty-log-passes-unfence.md) | An instance's first replies never reach its shim, which keeps its disk, and the log's copy is empty. | 5 of 5 entries are doubled. | Open |
| 9, [B17](bugs/B17-old-logs-pass-unfence.md) | A second cabinet has no call in the backup, and its log's older file is left out. The shims keep their disks. | As in 4. | Open |
| 10, [B21](bugs/B21-guided-reconcile-takes-an-old-copy.md) | A stalled copier has an old copy open during `reconcile --guided`. | A second dose leaves. | Open |
| 11, [B17](bugs/B17-old-logs-pass-unfence.md) | As in 4, but a standby shim runs. | As in 4. | Open |

One of four runs of find 10 never got its call into doubt, and gave no verdict. The cause was not looked for.

## Changed tests

| Test | Verdict |
| --- | --- |
| The simulator's operator, the operator tests' ward and the mover's search call their logs originals. | **Weaker.** No assertion changed, but the runbook has people give copies. These no longer show that whole copies are taken, and so can't see find 1. |
| `TestReconcileSaysHowMuchOfALogItReadHoweverThatWasSaved` | Stricter. |
| `TestACellComesBackElsewhereFromItsBackupAndItsKeyAlone` | Stricter. |
| The outsider's spare with a short log names `cabinet:witnessed`. | As strict. It still demands the first refusal. |
| The simulator's `checkRefusedDate` | Looser as the new rule needs, and a little more: any cell's fence excuses a refusal, even in a cell that was never fenced. |
| The outsider's allowance for a restore | Looser as the new rule needs. It does not excuse an order that called the cabinet or has a record. It does not check the refusal's reason, and drops all of that order's answers. |
| `TestAnOrderThatAReplayPassedOverIsStillTooOldOnceTheWindowIsWidened` | As strict. It tells the two refusals apart. |
| `TestAReplayedOrdersWaitForItsReleaseIsNoSignOfASlowFormulary` | As strict. |
| `TestATaskThatGrewLateDuringARollCallMakesNoCallWhenItEnds` | As strict. |
| The guide's test under a made-up clock, and the backups' use of `Verify` | As strict. |

## Leads that were not tried

- A stalled mirror that was opened before the forgotten calls is both open and old, so by the code it still passes for an original.
- Shims' sightings with HTTP, HL7 and mapped REST systems, and with logs that span more than an hour.
- A step of the clocks around `unfence`, and exports after two restores with expired slots.
- N810 and N920 were only read. S3 stores, hosts' bundles and revocations between cells were tried only through the known reproductions.
