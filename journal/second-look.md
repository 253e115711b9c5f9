# A second look at changed tests, and at the riskiest work

A model that wrote none of these changes read each changed line of the fault tests since 0ddbc1a5, and five older changes that had not been checked. It then tried to break the newest mechanisms on real processes.
The machine was overloaded throughout, so nothing here measures a wait.

## The changed tests

| Change | Verdict |
| --- | --- |
| 04a6dc87, the check of probation | **Weaker.** One former address excused every call of its system, in every cell and instance, for the rest of the run. Now it excuses only that instance's calls up to that epoch. 250 seeds that change addresses passed so. |
| 04a6dc87, the simulator's operator | The reason is true. It takes the engine's word that an address had answered nothing, so that rests on the engine's own tests. |
| The simulator's `unrest` | **Weaker.** The engine said which systems need an epoch. The application and the cell's version now do. |
| a0adf226 | The reason is true, but the old timing was no longer played. Now both are. |
| fa3effc4 | As strict. It waits as the procedure does, and asks a replica that is up. |
| 27a3bcb0 | The reason is true: the lie had no member of the new system's reply. One seed that had failed was not kept, and now is. |
| `withAllCalls`, and the serial check's versions | As strict for one version. The serial check believes a record about its version, so a scenario holds that. A record with no version took the last one's, and now takes the newest. |
| 063dbcb2, and the planted bugs that were rewritten | As strict. Thirty were hunted, which are those that had changed or were in question, and all were caught. |
| 66f1579a: `Verify`, `Task.Progress`, the blank replica's deadline | As strict. The invariants that left are about things that are gone, or are now in `lanes.IsSound`. |
| The check of deadlines, and the serial run's `forgetful` | As strict. The first still catches its planted bug, and the second still decodes each reply at each pass. |
| The time to come to rest in a crowd | It is longer only in those new runs, which have four times the tasks. |
| 3b2472a8 | As strict. `twin` takes the same steps, and the older restores lose the same time. |
| 99f0b1b6 | It only adds a check. |
| The draws of distances and of addresses | No seed that once failed is among the runs that they change. |
| ab041d0e | As strict. The old `rot` is kept as `rot-anywhere`. Only a cancellation that names a patient can be set aside, and no older scenario sends one. |
| 6e2a46be, `ownLine` | Right for its case. Its first direct test found [N692](bugs/N692-replay-takes-a-late-void-attempt.md). |
| cd9e43d9, a scenario in place of a hunt | As strict: it catches the bug, and seeds still hold the same rule. |
| 97055f50, 2eb08391 | Stricter. The second has one second less of trouble. |
| 9832d225 | The reason is true. It excuses only a damaged replica's last second, as a crash's is. |

## What broke

| Bug | What it did |
| --- | --- |
| [N690](bugs/N690-queued-questions-reach-a-stranger.md) | Doubled doses, when a controller that had hung was replaced. |
| [N695](bugs/N695-a-new-path-is-no-new-address.md) | Would have, if only an HTTP path changed. |
| [N691](bugs/N691-a-mended-disk-is-set-aside.md) | Gave up sound disks, until a cell was blank. |
| [N693](bugs/N693-five-wait-and-none-lends.md) | Kept five damaged replicas waiting for each other. |
| [N694](bugs/N694-removed-instance-displaces-another.md) | Took an instance out of ticks and checkpoints. |

Each mechanism's own test had one kind of trouble at a time. N690 needed a long hang before the new address, and N691 and N693 a bad table beside a bad block.

## What held

| Trial | Result |
| --- | --- |
| A cabinet answers nothing for 14 s. Its address then leads to a stranger, and then to itself on a third port. | With N690 fixed, no dose twice over lines, HTTP or MLLP. |
| Fourteen changes at most among two controllers on four ports, with lost replies, a standby, two cells, and kills of the shims and of a cell. | No dose twice, and no record at odds with the logs, over each protocol. |
| `reconcile --void-absent` with the present controller's log, for 515 doubts of the former. | Refused. The former's log settled them. |
| Six rounds of damage to items, indexes and tables on all five disks, at 500 orders a second. Two had 25 kills amid the mending, and two a wiped replica. | With N691 and N693 fixed, three runs mended 144 times, set no disk aside, and passed the audit. One had the race detector, which found nothing. |
| A build that overwrites a task's memory as it is freed, drops idle tenants at once, and has room for only two calls and 202 bytes in a task. | 200 seeds agreed with the oracle. The tests of the engine, the library and the pharmacy passed, but for that of a task's size. |
| Notices at random moments, which a sixth of the simulator's runs beyond a minority's faults now have. | 300 seeds gave 7,458, and agreed with the oracle. |
| The payments example of 15bb5326, with its tests, on today's library. | Passed. |
| The outsider's `ward-crashes` and `ward-moves`, built with the race detector. | Held, with no race. |
| One or two replicas paused, killed or wiped, three paused for 12 s, and five killed for 10 s, at 1,300 orders a second. | None of 137,988 orders failed. |
| One hospital at 7,500 orders a second, alone and beside others. | No 429. |

**Not tried.** A true cut of power in a mend, since a kill loses no unsynced write. A restore or a move after a stranger has logged its quiz. The simulator has no stranger, and never changes a running shim's address, so it could not have found N690.
