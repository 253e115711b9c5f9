# N883. `unfence` refuses an idle cabinet's whole log

**Fixed. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It came with the fix of [B16](B16-empty-log-passes-unfence.md), and 3db4aa1d does not have it.

**Shows.** A cabinet instance has never released a dose, and one of its hospital's orders is rejected for its dose in the lost time. The site is lost with the shims' disks.
Given whole copies of the logs, `unfence` exits 1 and names `cabinet/c002:empty`. The cell stays fenced until a person passes over that sign with `--despite`.

**Cause.** With no shim to testify, an empty log is suspect if another log shows a forgotten order that may have called it. The formulary's line has no quantity, so that rejection looks just like a release whose line is lost.

**Tried first.** The sign was withheld if the shims watched the whole lost time, or the file is the system's own. [The other signs that were weighed](../whole-logs.md) refuse whole logs too.
It stayed because the old bug was worse: a copy that had failed passed for whole.

The tester also saw it with the shims' disks kept, 3 times of 3, when the rejection was the first order of the lost time and the loss followed at once. The shim had then saved no later position. With the loss 2 s later it passed.

**Fix.** The instance is the one party that knows, so `unfence` asks it to `settle` the calls that those orders may have made (`operator/blank.go`). One reply proves that the copy failed, and voids show that it was idle.
A bill's id follows from its release's. A release's id has a position that no line shows, so the 16 free positions nearest to the order's admission number are tried, for two attempts, and for up to 256 orders.
An empty file also passes if it was last written before the call, and is either held open or was put there since the loss, as by `cp -p`.
An independent model found that a stand-in's restart moved that date. It no longer does, and an open file that is older than the cell's disks passes whatever its date, if its system can't be asked.

| Also weighed | Why not |
| --- | --- |
| A settled nonce, whose void the log must have | The copy is made before `unfence` runs. A shim could ask earlier, but a copy that is made just after the system's restart would race it. |
| Ask through the shim | A fenced cell has no open epoch, so it needs a new message and a new version. A backup of an older library would not have those. |
| Pass if the drug has a price and billing has no line | A disk that fills while the logs are copied empties billing's too. |
| Lift the fence, and put the calls in doubt | No line has the patient, so there is no order to hold the doubt. |

**Where the instance can't be asked,** a plain empty copy of an idle cabinet's log after a rejection, and a failed copy after a free dose, are the same bytes in every file. No rule can pass one and refuse the other.
The operator's word then stands for up to four such orders. Five, or a call that was surely owed, are refused until the log is copied with its date. The other side of that line is part of [N886](N886-stale-logs-pass-with-no-shim.md).

**Cost.** Void lines in an idle instance's log: two for a lone rejection, and at most 8,192. A blank spare answers as an idle instance does, and with no answered call there is nothing to quiz it with.

**Tests.** `TestAnIdleCabinetsEmptyLogPassesThoughOrdersWereRejectedForTheirDoses`, and `TestWithNoShimLeftUnfenceTakesWholeCopiesAndNeitherEarlyNorFailedOnes` on real processes. We did not run that one against 6b4191c7.
The simulator's, the operator's and the mover's tests now give plain copies. Calling every log an original had also let two tests pass an emptied log unnoticed.

## Letting the other logs speak failed twice

A dose that has a price or is controlled would have a bill or an entry, so we let an order with neither count as not released. An independent model broke each form of that on real processes. Each time the cabinet's failed copy passed, and five doses left twice.

| Form | What broke it |
| --- | --- |
| Billing's log is not empty, and lacked no owed bill by the time of the formulary's line (2d7a8446) | Billing went away just before the doses. |
| Billing's log also goes on after that line (118d4098) | The orders waited for their cabinet. Billing logged another's bill meanwhile, and then went away. |

A third form would ask that billing's log goes on for a whole deadline. That would pass few more honest restores, and would still miss a cabinet whose own bills are all refused.
A needless refusal is better than a second dose, so we took the change out.

**Closed.** An idle instance's log passes by [its mark](../horizon.md#the-mark). Without `settle` it needs the operator's word. `TestAnIdleCabinetsLogPassesByItsMarkThoughOrdersWereRejectedForTheirDoses` holds it.
