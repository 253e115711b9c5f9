# The independent check of eb21a6da

A model that had written none of the code made this check on 2027-01-08, after the path, the shim, the engine's calls and the store were rebuilt.
It found no lost or doubled dose. It found two bugs of the product and one of the checker, and mended them itself.

## The run

`outsider/run --seed 361772 --cores 28` took 24 minutes. It judged all 156 scenarios, with 2,377,872 orders: **151 held, and 5 broke.**
Of [the 69 promises](../outsider/promises.md), 52 held, P23, P42, P46 and P68 broke, and 13 have no rule.

The cores were starved. About 250 threads were runnable on average, and at most 669, while the host withheld 0.1%. A sweep of the simulator took about a third of the cores
for at least the first ten minutes, and the first replays below overlapped the second half. The nodes' folders were in memory, so a sync was free unless a fault slowed it.

| Scenario | Broke | Cause |
| --- | --- | --- |
| `plain-peak` | `finishes`, for 59,212 orders | [N560](bugs/N560-backlog-trickles-after-a-peak.md): the Go client sent its backlog to a healthy cell at 90 a second. |
| `plain-aged` | `finishes`, for 241,221 | The same trickle, for three minutes. |
| `total-backlog` | `finishes`, for 15,331, and `load` | The same trickle, for the last 25 s. At least one of those orders is the ward's, which does not use that client. Its read-back probably ran out of time, which was not shown. |
| `cancel-moves` | `cancel-stored`, once | [N561](bugs/N561-pending-after-cancelled.md): a resent cancellation got 202 after a 200. |
| `bad-table` | `trail`, for one read | The checker's error. The leader answered it, and within the same second found its disk damaged and started afresh. The promise allows that loss. |

## The replays

Each has the same seed. None is left out.

| Build | Played | Result |
| --- | --- | --- |
| eb21a6da with N560's fix | `plain-peak`, `plain-aged`, `total-backlog` | All held. They got more of the cores than before, and `plain-peak` met no 429, so this says little about the fix. |
| eb21a6da | `plain-peak`, all on two cores | The trickle came back: a backlog of 10,000 went at 94 a second. It held, since its slowest order took 96 s of the 120 allowed. |
| 2c756581, with both fixes | The same, on two other cores | It held. A backlog of 16,000 was gone within 8 s, and the slowest order took 14 s. |
| 2c756581 | `total-backlog`, `rot`, `rot-archive`, the three `bad-` scenarios, the five of `cancel` and the three of `override` | All 14 held. N561's race is rare, so its test is the evidence for that fix. |

## Changes to the checker

Nobody else has read these yet.

- **Damage reaches the archive.** `bad-table` flips a bit in a table that no longer has records, and `rot` drew an archive's file once in eleven. Both are kept.
  `rot-archive`, `bad-records` and `bad-entries` were added before the run, and in each a replica's log shows that it set its disk aside for such a file.
- **The runner** starts a scenario that fits while a larger one waits.
- **`trail` knows of a fresh start**, since after the run. A replica that finds damage starts again in the same process, so the driver saw no end. It now takes one from that replica's log, if a fault damaged its disk.
  The log has only seconds, and the end is put at the close of that second. The broken record holds once it has that event.

## Not checked

- The whole run was not repeated on 2c756581. That also has the background reading of stored files, which eb21a6da lacks.
- P52, P54, P55, P57 to P60 and P62 to P67 have no rule.
- No scenario has named instances, a vendor's REST API or its abilities, a list of orders, a cancellation by HL7 or FHIR, or a disk of an earlier format. `outsider/controllers` was not run.
- No run stored enough to seal a segment, or offered more than 3,000 orders a second. Nothing was tried by hand.
- Before the run, five scenarios of disks were tried with seed 1, and held. In that `rot`, each of the five strikes on the log was at offset 0, so they probably hit blank spare files. It should aim at segments that are in use.

## Again after the fixes, in part

`outsider/run --seed 488867 --cores 28` ran on e1a90758 for 17 minutes, and was then stopped for lack of time. **All 116 scenarios that had ended held. The other 40 have no verdict.**
`plain-peak`, `plain-aged`, `cancel-moves` and `bad-table` are among those that held, and `total-backlog` had not ended. The nodes' folders were in memory, and other tests shared the machine.
That commit lacks the second fix of [N523](bugs/N523-replay-takes-an-abandoned-lookup.md).
