# R2. A release that no record explained was never found

**Showed.** `wrongly-voided-stranded-call-is-never-found.py`. `reconcile` read the whole log and raised no incident, and the patient got 16 against a limit of 8.

**Cause.** It checked only the ids that the cells remembered, and the engine ignored evidence under any other.

**Fix.** `reconcile` now shows the cell each performed line within retention that no cell has listed, with its request and its time. The cell decides, in its log
(`engine/unrecorded.go`). Unless a record or an incident has the line's id or its reply, it raises an incident and counts the dose. If it has no record at all, the kind is `unexplained`,
and a resend of the order is refused as taken. A line is passed over if its record may have expired, allowing an hour for the system's clock, and for a retention that was
once shorter. So is one with no time, once any record has expired.

**Test.** `TestReconcileFindsAReleaseThatAReplayWasNotShown`, and `TestALineWhoseRecordHasExpiredIsNoIncident` for the false alarms.

**Cost.** A new kind of incident. Evidence has two more fields. `reconcile` reads a log twice if it has lines that no cell lists, so it must then be a file.

**Reviewed.** A second model read it for false alarms and missed lines, after moves, resends and a second replay. `reconcile` raised nothing after three recoveries of real
processes with whole logs. Its new evidence could hold up every void: see [N31](N31-evidence-for-a-dead-cell.md).
It also let a resend that was in flight go on: see [N48](N48-resend-in-flight-repeats-a-release.md).
