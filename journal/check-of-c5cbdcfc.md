# The independent check of c5cbdcfc

A model that wrote none of the code made this check on 2027-01-08. By then the engine's tasks, `once`'s programs, elections, admission and the path had been rebuilt, and mending, backups, versions and new addresses added.
It found no lost or doubled dose. It found two weaknesses of the checker, and one misleading line in a log.

## The run

`outsider/run --seed 731151 --cores 28` took 18 minutes. It judged all 164 scenarios, with 2,436,735 orders, 10,539,340 attempts and 870 faults, which include each closing `reconcile`.
**All 164 held, at the first try.** Of [the 76 promises](../outsider/promises.md), 62 held and 14 have no rule.

The 32 cores were 78% busy, and other work shared them. About 145 threads were runnable on average, and at most 375. The host withheld 1.7%, and 15% in the worst ten seconds.
The nodes' folders were in memory, so a sync was free unless a fault slowed it.

The damage did reach the new code. Replicas mended their disks 27 times, in `rot`, `rot-archive` and the three `bad-` scenarios. They set them aside 7 times, for a damaged log, label or manifest, as [is documented](mending.md).

The replicas' and shims' errors were read by kind. All but one were what a fault should cause. That one is [N700](bugs/N700-killed-backup-blames-a-checkpoint.md), and is open.

## The other runs

None is left out. ca981d08 has the same product as c5cbdcfc, and the stricter checker.

| At | Played | Result |
| --- | --- | --- |
| ca981d08 | On the machine's disk, with the seed 838945: `crashes`, `majorities`, `zones`, the three of `rot`, `bad-table`, `bad-records`, `slow-snapshot`, `backup`, `new-version` and `new-address` | All 12 held, with 221,834 orders. |
| 058cab90, ca981d08 | `outsider/controllers`, with the seeds 819012 and 450848 | All four held, both times. |
| 058cab90, ca981d08 | 18 short cases of earlier faults, on real processes, which are not in `outsider/` | All held, both times. |
| 058cab90 | Two restores from a backup with no witness, with the seed 819514. They were dropped for the `backup` scenarios, which do more. | Both held, with 23,804 orders. |

## Changes to the checker

Both only add findings. Nobody else has read them yet.

- **Mending had blinded `disks`.** A replica that spoilt its own file, or lost one in a crash, used to set its disk aside, and the rule looked for those words. Now it would mend the file, and pass.
  So a disk that no fault damaged may not be mended either. The logs of all 164 runs were searched for that, and only scenarios that damage files had a mending.
- **A record that lacks a member is a violation.** To see that a backup which loses orders would be caught, a clean record was made to say that its backup began 1.5 s later.
  The checker crashed on a record with no `placed_by`, which is no verdict. It now reports `durable` for 142 orders, and eight other rules.

## Not checked

- P52, P54, P55, P57 to P60, P62 to P67 and P76 have no rule. P54 is the brief's own: that a shim forwards a call only on three matching votes. No scenario makes a replica differ, so P35's outvoting is not played either.
- That one instance's outage, doubts or backlog hold up no other's hospitals is in no rule, nor in the list. `outsider/controllers` holds only that each call reaches the right instance.
- The brief's bounded state has no rule but the 1 GiB limit, in runs of minutes. No steady load was over 3,000 orders a second.
- Of the [guarantees](../docs/guarantees.md), no scenario has disks of an earlier format, wrong wall clocks, restored memory, damage on more than two disks at once, or the loss of unsynced writes.
- None has a backup in S3, a damaged one, or one from before a raise. None has a shim at a new address, or a deployment from `init --hosts`.
- The clients use every replica, and a follower with clients is not kept [in reserve](reserve-follower.md). So faults probably seldom met a reserve.
- No case was aimed at the [known issues](../docs/known-issues.md).
