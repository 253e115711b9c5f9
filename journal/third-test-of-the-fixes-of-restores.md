# A test of the latest fixes of the operator's tools

An independent model tested these on real processes, for half an hour, on an overloaded machine. It used three successive builds: with the fixes up to N1385, up to N1388, and with the change that lets an added cell be unfenced with empty logs.

## Found

**1. While billing is away, `unfence` takes a cabinet's failed copy, and doses leave twice.** This came with the last fix of N883, and still showed on the last build.
A cabinet with no `settle` and no call in the backup released ten priced doses while billing was down. The site was lost with the shims' disks, and the copy of that cabinet's log was empty.
`unfence` exited 0, and all ten orders read 404. The five that were dated 2 minutes ahead left again when they were resent, and the other five got 422.

It showed in 2 runs of 2. In one, no other cabinet's bill was owed, which N883 admits. In the other, one was owed just afterwards, which N883 does not admit. 0506c236 was given that case, and refused the copy.
The cause is that `wouldBeLogged` trusts billing's log unless it lacks a bill from before the formulary's line. It could demand a later line of billing's instead.
With billing up, the copy is refused. With a whole copy, all ten orders come back.

**2. The remedy for lost charters was refused once a neighbour had been restored.** This came with the last fix of N1062. `unfence` with empty logs gave four `witnessed` signs, in 2 runs of 2.
It passed on 0506c236, and with no earlier restore. It passes on the last build too.

## What held

Two deployments of two cells and six cabinets ran at 40 orders a second. One began on 6b4191c7, and was rolled and raised to library 2 under load. That one also had an outage of billing across its backup, and three moves in the lost time.

| What | Result |
| --- | --- |
| 12 moves that were sent SIGKILL, and then undone or run again, half of them begun with `--shorten-retention` | All ended. No record was listed twice, and both audits passed. |
| 5 losses: one cell or both, with the shims' disks or without, and once on blank disks | All 6 runs of `unfence` with whole copies passed, with the contract's command line. |
| 21 runs with stale, empty or half-way copies | All were refused. Half-way copies were given only where a shim kept its disk. |
| 2,282 to 4,706 records, compared after each loss | None changed its cell, position, moves, state, replies or total. No call was doubled, and there was no incident. |
| The first scripts of N1381, N1383, N1384 and N1385 | Each passes. |
| N1382's script | In 10 tries, nothing was written under the mount point. The script waits for such a write, so it gives no verdict. |
| N1063: 7 kills of `authority add`, `switch` and `drop` at their writes | Each rotation could be finished, and left one key and one root. Orders were served. |
| N1388: 13 kills of `restore --configuration` | Each second run passed, and the last folder was restored and unfenced. |
| N1386: a void bill with an empty reply | The order came back dispensed, with a real receipt. |
| N972: 8 backups with a piece missing or cut | `--verify` and `restore` both exited 1, in about a second together. The whole backup was then restored. |
| N973: 20 runs of `reconcile --void-absent` against a vendor that answers 500 | All exited 0, with 26 voids and 4 calls left. All 60 orders were then dispensed once. |
| N971: a slow formulary, a short deadline, an outage of the cabinet and a paused shim | Orders were dispensed again at once. |

The last three show only that nothing broke. 6b4191c7 passed the run for N971 too, so it did not reach that bug. Nothing shows that N973's race was met, and N972's fetches can't be seen from outside.

## Not checked

- N1380's log line, N1387, and anything else with bundles or separate hosts, such as B26.
- N1058, and the open parts of N530 and N886.
- N1062 on its own. The second cell refused early copies, but its own witnesses would have too.
- N883's idle cabinet with rejected orders.
- Backups to S3, and records that expire during a replay.

## Leads

- A `restore --configuration` that is killed as it links `backup.key` leaves a second copy of that key, as `keys/backup.key.RANDOM`. The next run does not remove it.
- By reading: an added cell's first backup makes its folders, even if the other cells' notes show that the volume is not mounted.
- By reading: an added cell now remembers earlier moves. A restore of both ends from before such a move was not tried beside it.
