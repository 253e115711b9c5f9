# A test of the operator's tools

The unchanged programs of f80b17f8, 6b4191c7 and 3db4aa1d ran as separate processes, and were driven as the runbook says. The machine was overloaded throughout, so nothing here speaks of speed.

## What was found

Each showed at least twice, and passed with its trigger left out. Causes come from reading the code. Those that need expiry used a retention of 13 or 20 seconds.
No run released one order's dose twice, except after a resolution that was false on purpose.

| | Takes | What happens |
| --- | --- | --- |
| 5 | A move, a longer `retention` or a cabinet's fast clock, and a restore | An expired order is billed again, if billing's log is shorter than the cabinet's. There is no incident. |
| 13 | A restore from a backup older than retention | Its deferred order is billed again, if billing's log has rotated. There is no incident. |
| 4 | Early logs, and shims that only another cell hears | `unfence` takes them. 13 units left, with a limit of 8. |
| 14 | Early logs, with both ends of a move restored | The old cell takes them, though live shims know better. The daily limit is passed. |
| 7 | Empty disks, live shims, and logs whose times are behind | Doses are dated 5 or 25 hours early. At 25, the daily limit is passed. |
| 12 | Empty disks, and another region's logs | `unfence` takes them and forgets every dose. |
| 1 | Logs whose `at_us` is in milliseconds, quoted or absent | `unfence` charts expired doses as today's, and a good order is rejected. |
| 6 | A reused id, a longer `retention`, and a restore | The id comes back as another patient's order, with false incidents. |
| 2 | `--with-keys`, and the deployment's token revoked in the lost time | That token works again, and `unfence` does not name it. |
| 8 | A log whose clock is fast | `reconcile` raises false incidents for orders that have just expired. |
| 3 | An override and a move in the lost time | Two orders get one cell and position. |
| 10 | A move into a restored cell | That hospital's overrides and earlier dates get a final 422. |
| 11 | A restore of a backup of library 0 | `export` reports a gap that is not there. |
| 9 | Plain use | `upgrade` leaves the bundles at the old version. |

## What held

- **Random operations.** 22 runs had two or three cells, and the 21 that finished had 6,031 orders and overrides. Eight began on 3db4aa1d and three on 6b4191c7.
  They had 173 `move` commands, 41 losses of one or more cells, 8 returns to old disks, 9 new cells, 16 steps of rotating the authority, 11 revocations of keys, 13 changes of settings, 5 crashes of all replicas and shims, and 3 vouches.
  Backups, restores, moves and `unfence` were killed at random. Runs varied the ordering, instances, standbys, HTTP and `settle`, and some lost the deployment's folder.
  After each step, resends, doses, lists, totals, exports and incidents were held against the action logs. Most runs also checked an archive's cursor, tokens, `reconcile` and the trail. Only find 3 showed.
  The other run stopped at the documented fence for disks that remember a forgotten move, which the driver did not yet follow.
- **Expiry.** Five runs with a retention of 24 s had 3,477 orders, moves, backups and 11 restores. Nothing was lost or done twice. One export after a restore reported a gap, though the archive ended with every dispensed order. It came 10 s after a move. By the code, a cell that knows of a forgotten move counts every expired copy as a gap. That was not repeated.
- **S3.** Each earlier release was backed up to a mock store at 400 orders a second, and restored by the newest build while billing was away. `unfence` was interrupted, and the cell killed, before it replayed 7,194 and 6,500 orders. Every dose, bill and entry was made once.
- **Rolling.** From each earlier release a cell was rolled forward, back, and forward again, and then raised. None of 13,348 orders failed, and `audit` passed. Both earlier builds refused a backup of library 2, and left the folders empty.
- **Many machines.** With a folder for each host, one run did `found`, `grow`, a restore at new addresses under a new authority beside a surviving cell, and a rotation. Another restored one of two regions, with a retired instance.
- **False resolutions.** In five runs, four kinds of false resolution were followed by moves, restores and `reconcile`. Each dose counted once.
- **Once each:** a killed `found` and its remedy; `confirm-time` with five times on healthy cells; certificates that expired and were renewed; a paused HTTP shim across `--void-absent`; a backup 150 s old;
  a window widened after seven moves; `defer = []` and limits of 1 with orders deferred; and a cabinet's log with no quantity, which was refused.
- **Files as people save them.** Of 119 variants of an action log, the configuration, `tokens.toml`, a token and two keys, none was seen to be misread.

## Leads, not proven

- The timer for keys copies each bundle to its host's *name*. After `readdress` that may be the old machine, which would get keys that are not revoked.
- A shim notes no call whose reply lacks a `ref`, so it can't tell that such a cabinet's log is stale.
- After a restore, some records could still be read 5 to 10 s past a retention of 24 s.
- A backup `--with-keys` from before a rotation brings the dropped authority back with no word. The page on keys does not say to copy `ca.key` again, and `restore` fails with the old copy.
- `grow` takes settings that were never applied, and `move` does not compare the two cells' windows.
- `unfence` from a bundle skips the check of tokens, since the mark of a restored folder is in no bundle.
- A converted line with `"void": true` and `"reply": {}` counts as performed.

Not run: a backup over an hour old, a halt for the clock, `--risk-two-owners`, `--whole-since`, `reconcile --guided` to its end, a real S3 store, and disks of formats 7 and 11.
