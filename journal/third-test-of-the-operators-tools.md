# The operator's tools, tested at 0506c236

Five bugs were found. None doubles a dose or a bill. One loses records that were promised.

## Found, worst first

Each showed at least twice on the released programs. Each has a script, whose control passes.

| | What happens | Takes | Promises |
| --- | --- | --- | --- |
| 3 | A `move --shorten-retention` is interrupted and undone. A later move without the flag exits 0, and a record that was promised for 7 days then gets 404. The copy's cursor outlasts the undo. It is of B22's kind. | Two retentions, and a change of mind | P3, P31, P40 |
| 1 | A restore renumbers the lost orders of a hospital that had moved in before the backup. Positions 2, 3, 4, 5 became 6, 3, 7, 5. `unfence` takes the calls of copied records for forgotten. Unlike N530, no move is forgotten. | A move, and an ordinary restore within a retention | P5, P14, P101 |
| 2 | If the backups' volume goes away during a backup, that one leaves pieces on the bare mount point. The next backup then succeeds there, and `status` says that all is well. It is B33 with another timing. A rename stood for the unmounting. | One fault | P72, P99 |
| 4 | A `found` that is killed after it has spent the charters can't be run again. The remedy that it names, `unfence`, raises the new cell from library 0 to 2. A shared shim then ends if it is rolled back, though nobody ran `upgrade`. It is of B82's kind. | One killed command | P74 |
| 5 | A cell that `grow` adds is not told of earlier moves. It redirects to a hospital's first cell even while that is down, and answers 503 if that has left the configuration. The Go client gets round the outage. | A move, a `grow`, an outage | P32 |

## What was run

**Fourteen random runs, with 34,159 orders,** on two or three cells with two cabinet instances. They mixed `lines`, `http` and `mllp`, systems with and without `settle`, standbys, lost replies and a retention of 45 s or more. One used `total`. Senders resent, cancelled and overrode, and an archive followed each export.

The runs had:

- 20 losses of one or more whole cells, with or without the shims' disks;
- 106 commands that were killed midway, and then run again or undone;
- 15 rolls between releases. Three runs went forward, back, forward and through `upgrade`: two from library 0 and one from library 1. One from each library had lost replies;
- these successful commands: 36 `backup`, 28 `move`, 28 `unfence`, 24 `restore`, 16 `systems --apply`, 9 `upgrade`, 6 `vouch`, 4 `grow`, 4 `confirm-time`, 3 `keys --revoke`, 2 `settings --apply` and 2 `resolve`, and `reconcile` in each.

A separate checker compared answers and exports with the action logs. It looked for doubled calls, missing bills and entries, wrong daily totals, doses after a cancellation, changed records, unfinished orders and gaps in exports.

**Scripted cases:**

- 26 kinds of HL7 and FHIR order or cancellation, sent across a roll forward, back, forward and `upgrade`, from each earlier release;
- three restores with bills that had been deferred across a move, for longer than retention;
- expired certificates, an expired token, revoked keys and tokens, and a new authority;
- a killed `restore --configuration`;
- logs with doubled lines, CRLF and a byte-order mark;
- retiring an instance, removing a cell, and a cancellation that moved there and back.

## What held

No call was performed twice. No cancelled dose left, no bill or entry was missing, and no daily total was wrong. No incident was raised. The two runs of rolls that lost no reply and no cell failed no order. Resends through the doors got their records on every build. A cell with expired certificates served again after `keys` and a restart.

One run's archive lacked three orders, and two of those never gave their sender a final answer. Its restore took about as long as its retention of 45 s, so they had most likely expired. That was not played again.

## Smaller things

- A reply that a person resolved in the lost time comes back with the log's `ref` in place of `manual:…`. The final record so changes, and "What a restore loses" does not say so.
- After an authority is replaced, the kept copy of `ca.key` makes `restore --configuration` fail, with a message about a temporary folder. Neither keys.md nor backups.md says to copy the key again.
- A killed `restore --configuration` may refuse a second run, and leave the folder without `backup.key`. `restore --key` goes on, but backups fail until the key is put there.

## Not checked

Wrong clocks, a backup over an hour old, S3, bundles on separate hosts, regions, `reconcile --guided`, false resolutions, and a new authority under load. The trail was read only by eye. `confirm-time` was given only to healthy cells. Loads were some tens of orders a second, on a busy machine.

## Leads, from the code

- By the cause of 1, `unfence` may bring back a moved record that expires during the replay. It may also refuse whole logs over an old count by hand in a moved hospital's bin.
- Bug 3 may need no flag, if the undone move was at library 0 and the next follows `upgrade`.
- A new hospital whose id hashes to a removed founding cell may have no way to be served.
