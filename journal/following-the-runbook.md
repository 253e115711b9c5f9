# Following the runbook: backups, upgrades, addresses and zones

**Problem.** These four procedures had been run only by the models that wrote them. So one that wrote none followed each page on real processes before it read the code, and then tried to break them.

Ten clients placed colliding orders, mostly beside `unidose load`. At the end they resent each, but for those that the runbook says to drop. One audit over all lives then asked whether any system had acted twice,
whether each released dose had its record, its bill and its place on the chart, and whether any final answer had changed. All disks were in memory, and the machine's load was 60 to 480, so no time here is a measurement.

**No dose was doubled or forgotten.** One bug was found, [N680](bugs/N680-a-restored-cell-calls-its-backup-fresh.md).

| Tried | Result |
| --- | --- |
| The contract's commands with no other flag: foreign systems with no ability, two cells, instances, total ordering, and a deployment of format 11 | Clean |
| A restore from the key alone, host by host, in network namespaces at other addresses | Clean |
| SeaweedFS, frozen for 15 s under `--every`, which also ran on through the restore | Clean. No gap between answers was over 0.2 s. |
| 40 backups and 30 restores killed at random, and two or three at once | Every verify passed, and every restore went through when run again. |
| Each object flipped, cut, emptied or deleted | `--verify` and `restore` always both refused. |
| Nine backups amid moves, overrides, cancellations and emptied followers, with no lost time | The export, the lists and the charts were the same afterwards, and the trail had lost nothing. |
| Billing away through two restores. A retention of 25 s. A backup older than retention. A backup three hours old. `--backup NAME`. | Clean |
| An instance added and one retired in the lost time | Clean. `unfence` refused until it had both logs. |
| Logs that were cut, torn, holed, empty, swapped, or another instance's or system's | All refused |
| One backup restored twice, so that two lives share their terms, and two machines of the first life return | Those stop, and the cell is fenced again. |
| The guide's allergy check at 3,000 orders a second: forward, back, forward and raised, with two leaders killed | 172,379 orders, and none failed |
| A raise beside a backup and two moves, with orders parked, and then a restore of that backup | No dose was wrong. See the forgotten move below. |
| A rule changed with no version, in a rolling restart and across a restore | No answer changed. In the restart, each new replica stopped. |
| A build that has dropped version 0 | It refuses until the last such order has ended, and refuses to restore or replay one. |
| A host at a new address. A zone replaced in a fourth site, and its old machines back. | Clean |
| The leader's zone cut off at 3,000 a second, with no distance between the zones | None of 74,966 failed. |

## What the pages lacked

- If both ends of a move forget it, the orders since then come back with another `cell` and `position`. Our audit called that a rewritten record. Nothing remembers the move, and the doses are right.
- A token that was revoked in the lost time works again, if the deployment's folder comes from the backup too.
- Hosts that restore different backups never elect a leader. That is safe, and easy to mend once one knows.
- An old disk fenced the new cell every time that we tried, even when the logs had all that it saw.
- Nothing said to stop a rolling upgrade when a replica ends. Three steps later the cell has no majority.

## The lasting check

`outsider/run` has the scenarios `backup`, `backup-unbilled`, `new-version` and `new-address`. To see that they can fail, we played a build whose `restore` sets no fence, and a new rule that does not ask for its version.
The first broke `at-most-once` 2,055 times, and the second broke `version`. No bug was planted for `new-address`.
