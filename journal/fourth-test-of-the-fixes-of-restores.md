# A test of the fixes to restores, `unfence` and changes of build

This covers N530, N1500 and N1620 to N1623, on real processes, at builds from 58362930 to afce48dc. **No regression was found.** Two remainders of N530 were, and 7c4cc53d has since put both in the known issues.

## Found

1. **A backup of 6b4191c7 does not get N530's fix.** `unfence` raises a cell from library 0 to 2, but leaves one at library 1. With a move in the lost time, and both cells restored, 18 of 18 records changed `cell` and `position`. `audit` then failed on real-time order once new orders came. It showed under load too. Running `upgrade` before `unfence` cures it. 36f677ca fails in the same way.
2. **`moves` can go backwards over a restore.** A stay with no dose leaves no line, so new orders get a lower count than acknowledged ones, and `audit` fails. It showed in a scripted run and in two runs with random moves. With one move the audit passes. 36f677ca fails too.

So an honest restore of both cells of a move does not always give a clean audit. `unfence` took the whole logs in all of these runs.

## What held

- The four first scripts for N1620 to N1623 pass, in their default forms.
- **Twelve runs of restores under load**, with 100 to 400 dispensed orders each. They varied the backup's release (3db4aa1d, 6b4191c7, 36f677ca, new), random moves, one cell or both lost, a second restore, an idle cabinet instance, no `settle`, total ordering, and a lost folder with and without its authority. Each dispensed record was read again.
  No record was lost or changed its result, no two shared a seat, and no incident was raised. Every `unfence` passed. Seven runs had clean audits throughout. Three failed as in the first find (two of them restored by an earlier build), and two as in the second.
- Five scripted routes of moves, with one cell restored, gave the same seats and counts as 36f677ca.
- **Nineteen restarts of a whole cell under load**, starting from 3db4aa1d and from 6b4191c7, each on another build or mix of builds. All replicas were killed, stopped, killed in turn or rebooted, or were rolled. Some came back on mixed builds, or with one disk wiped. The cell came back by itself each time, before and after `upgrade`, and both audits were clean.
- Cells that 6b4191c7 or 36f677ca had restored amid moves came back on the new build after a kill. So did a cell that changed build while it was fenced.
- An old disk that returned during a change of build fenced the restored cell, as documented. After `unfence` no dose had left twice.
- Three losses of the folder in a row each passed. A key that was issued and revoked in the lost time stayed out.
- An idle register's empty log passed three restores in a row, with and without `settle`. A stale copy of the cabinet's log was refused when the only lost dose was an override's.
- 13 of 13 earlier cases about restores and fences held. So did five outside scenarios: `backup`, `spare-old-unwitnessed`, `spare-stale-source`, `missed-upgrade` and `crashed-upgrade`, with 36,653 orders.

## Not checked

- N1500's own trigger, a peer's digest from a lost history, was not forced. Only the ordinary changes of build around it were.
- Deployments on several hosts (but for N1623's script), S3, and builds whose rules really differ.

## Leads

- When two cells were restored one after the other from one old backup, 84 records came back with another `moves`, in one case 5 for 3. The audit passed. backups.md says only that the count may be lower.
- After the folder is restored, `unfence` needs `ca.key` or `--tokens-checked`. That may surprise a site that keeps its authority offline. This was read in the code, and not run.
