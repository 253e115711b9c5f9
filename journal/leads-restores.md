# The leads about restores, backups and operations

These are what earlier tests left unproven. Each was read against today's code, and played only where it says so.

| Lead | Result |
| --- | --- |
| A stalled mirror that is open and old passes for a system's own file. | True, and only for an empty log with no shim left. Nothing on the operator's machine can tell. |
| Logs whose times are wrong or missing | True, and played: [N1053](bugs/N1053-untimed-log-revives-expired-doses.md) and [N1059](bugs/N1059-slow-logs-pass-live-shims.md). |
| `--despite` for a lost standby ends the wait for the first shim. | True: [N1050](bugs/N1050-unfence-names-no-shim.md). |
| One cell's damaged backup stops `restore --configuration`. | Gone, with `--cell`. |
| `Folder.List` drops a file that vanishes, and a stray file stops a restore. | Gone. It lists again, and passes over plain files at the top. |
| A bucket with versions keeps expired records. | True of such a bucket. The runbook asks for a rule that deletes old versions. |
| `confirm-time --passed` in a restore goes to healthy cells too. | True. The runbook's step now names the cell. |
| An `authority drop` that is killed between its two writes | True: [N1063](bugs/N1063-killed-drop-keeps-the-old-key.md). |
| An S3 list that gets a web page with 200 reads as empty. | Not played. A place that has had backups, and shows none, is refused. |

## The leads of the later tests

| Lead | Result |
| --- | --- |
| The timer for keys copies to a host's name, which may be the old machine after `readdress`. | True of the sample unit, whose way of copying is the operator's. [The steps](../docs/operating/cells.md#a-machine-at-a-new-address) now begin by pointing that name at the new machine. No code changed. |
| A shim notes no call whose reply lacks a `ref`. | By reading, true and intended. Such a reply may be a gateway's, and whole logs would be refused for it. The instance is then checked as one that no shim saw, which is [N886](bugs/N886-stale-logs-pass-with-no-shim.md). |
| After a restore, records were read 5 to 10 s past their retention. | By reading, no fault. Nothing expires while a cell awaits its replay, and a rebuilt order ends anew. Not played. |
| A backup `--with-keys` from before a rotation brings back the old authority, and an old `ca.key` fails a restore. | True. A backup can't know of a later rotation. The refusal now says what to do, and the page on keys says to back up and copy the key again. |
| `grow` takes settings that were never applied, and `move` does not compare windows. | By reading, true. A new cell begins with the file's settings, and each cell goes by its own. A moved history is kept for the wider window, and the other cells' replicas warn that the file differs. Not changed. |
| `unfence` from a bundle skips the check of tokens. | True: [N1387](bugs/N1387-bundle-skips-the-check-of-tokens.md). |
| A void line with an empty reply counts as performed. | True: [N1386](bugs/N1386-void-with-an-empty-reply.md). |
| A reply that a person resolved in the lost time comes back as the log has it. | True, and no log has the person's words. The list of what a restore loses now says so. |
| A new hospital whose id leads to a cell that has left the configuration can't be served. | Not played. |
| A `restore --configuration` that is killed as it links `backup.key` leaves a second copy beside it. | True. It is in the same folder, with the same owner. Not changed. |
| An added cell's first backup makes its folders though the volume is not mounted. | By reading, true. The other cells' backups fail meanwhile. Not played or changed. |
| Both ends of a move are restored beside an added cell that has learned of it. | Not played. That cell knows just what it would have been told, had it existed then. |
