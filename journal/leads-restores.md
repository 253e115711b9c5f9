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
| An `authority drop` that is killed between its two writes | By the code, the old authority is then no longer trusted, but its key stays in `ca.key` until the next rotation. A second run says that no rotation is under way, and `bundle` finishes the step. Not mended. |
| An S3 list that gets a web page with 200 reads as empty. | Not played. A place that has had backups, and shows none, is refused. |
