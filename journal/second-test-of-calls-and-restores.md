# Trying to break the fixes to calls and restores

Everything ran on unchanged programs as separate processes, with small controllers and vendors written for the purpose. Each find has a control that passes, and was also played on 6b4191c7.

## Finds

| | What happens | In 6b4191c7 | After the follow-up fix |
| --- | --- | --- | --- |
| 1 | Over `rest`, an honest response that mentions another call is a doubt: 3 of 4 orders behind a listed 429 that says what it is busy with, and 4 of 4 register lines that name the line before. | No | Passes |
| 2 | A receipt with `"error":{"code":0,"message":""}` puts every bill in doubt, from the rolling restart on. | No | Passes |
| 3 | One cell finds a spare out. The spare releases the other cell's dose, the old controller returns and voids it, and **two doses leave with no incident**. | Yes | **Still shows in 2 runs of 16** |
| 4 | After a planned replacement, a restart in place leaves a quiet cell's order to a person. | Yes | Passes |
| 5 | A vendor's second identical answer for an empty bin is a doubt. | No | Passes |
| 6 | A fresh deployment that was copied, or moved to another file system, starts fenced. | No | Passes |
| 7a | Without `settle`, an idle stand-in's own empty log and its copy by `cp -p` are refused, since its restart moves the file's date. | Yes | Passes |
| 7b | Whole logs that were fetched after the loss, but before `restore`, are refused as early. | No | Passes if the lost time has an order |
| 8 | A foreign system's own log is refused as an early copy, if it was created 120 ms after its first action. | No | Passes |

The follow-up fixes are "Spare honest replies, and tell every cell of a stranger" and "Let honest copies of logs and deployments pass". Both were tried before they were merged, with one run of each case but the third.
The likely cause of what is left of the third is that the news of a stranger travels only in the shim's close of an epoch, and only the first close counts. That was not confirmed.

## What still needs a flag or a person

- With the shims' disks lost, a plain `cp` of an idle instance's empty log is refused if it lacks `settle` and six orders ended just short of it.
- With the shims' disks lost, whole logs that were fetched before `restore` are refused if the lost time has no order.
- A restore that also recreates the deployment's folder needs `--tokens-checked`, as in 6b4191c7.
- `unfence` raises a cell from library 0 and leaves its healthy neighbour there. A move to that neighbour is then refused until `upgrade` is run. In 6b4191c7 it passed.
- Of four restarts before a first reply, two cleared by themselves. Two waited, as is documented: one controller had performed nothing, and the other only another cell's call.

The fixes of 6 and 7b have a price, which the known issues state. A copy that is installed twice at another path founds the cell again, and with no shim's disk a log that was copied in the middle of the lost time is taken.

## What held

- Restarts in place under two cells, with lost calls, lost replies, second restarts and killed shims: 63 rounds and 370 orders, with none stuck or doubled, and no incident. So did 9 rounds with planned replacements, after the fix of 4.
- A shared cabinet or register that answers 401 or 403 for one or five facilities, with a live or dead standby: all 30 orders of the other hospital were dispensed, the slowest in 7.6 s.
- A register that refuses everybody: 10 of 175 controlled doses left, against 10 and 12 in 6b4191c7. After 403s an order was served in 5 s, where in 6b4191c7 it failed.
- One facility's 401s while the OAuth provider is away: 40 of 40 dispensed.
- A stale secret with a standby that has the new one: 40 of 40 under 401. Under 403, which the mapping does not list as not performed, 36 were dispensed and 4 were in doubt.
- Nine restores under load with cancellations and overrides, of 423 to 591 records each, passed with plain copies and no further flag, and the checker found nothing. Between them they had backups of all three builds, one or two lost cells, moves in the lost time, an idle instance, systems with and without `settle`, and shims' disks kept or lost. In two of them, three emptied logs were first given and refused.
- Three restores of one cell beside a healthy one, from older backups and with moves in the lost time, doubled and lost nothing.
- `upgrade` writes its version into the bundles, and `found` lifts the fence of a copy.

## The changed tests

| Test | Verdict |
| --- | --- |
| `TestAnActionLogShowsWhatNoReplyCan` | As strict at library 1. At library 2 it pins, on purpose, that a void which the cell never believed raises no incident. |
| `TestAVoidedCallDoesNotBlockASystemThatServesOneConnectionAtATime` | It asks for less: the old connection must answer first, and it may take one more call time. That is the fix, and a new test holds the other side. |
| The engine's tests of the deadline, and `keepFor` | As strict. Calls end half a second sooner, and the tick of failure is the same. |
| The simulator's check of probation | Looser: probes with no reply, or with the longest turn, may pass too. It gains a bound on their number, and a planted bug. |
| The simulator's check of unproven voids, and its guard on redeliveries | Stricter. |
| Replays in the simulator, the operator's tests and the mover's search | Stricter, since they give copies. But the simulator falls back to an open file with no dates, so it could not see 7a or 8. |
| `TestAnEmptyLogIsRefusedIfItsSystemMayHaveBeenCalled` | **Weaker.** An emptied log that hides one free dose, at a cabinet without `settle`, need no longer be refused. The known issues admit it. |
| `TestALineWithNoTimeOrOneStillToComeIsDatedNow` | Its demands are the same, but that restore now needs `--despite`. |
| The end-to-end tests of tokens after a restore, and of upgrades | As strict, and stricter. The sign `billing:unheard` has become `shim-billing:unheard`. |

## Leads

- While a register answered 403 for five hospitals and served a sixth, 119 controlled doses of the five left with no entry. Nothing holds back a refused hospital's own doses. This was not compared with 6b4191c7.
- A shim takes any reply with a `ref` for a performed call. A gateway's error with a ref could so become a quiz that the true controller fails.
- Read but not played: old connections at a system that serves one at a time, `unfence` asking such a system directly, denials over `mllp`, `reconcile` with void lines in joined logs, and the signs for regions and wrong clocks.
