# Leads about disks, expiry and time

Independent models' tests left these unproven. Each was tried or read again.

| Lead | Result |
| --- | --- |
| A snapshot to a slow disk may never finish. | Fixed, as [N1150](bugs/N1150-snapshot-to-a-slow-disk.md). |
| A replica that is far behind may keep a standby shim idle. | Fixed with [N934](bugs/N934-stale-replica-keeps-a-standby-idle.md). |
| `confirm-time` does not show its step. | Fixed with [N927](bugs/N927-confirm-time-sets-a-right-cell-back.md). |
| A full `marker_dir` may stop every replica that restarts. | Gone since [N933](bugs/N933-lost-marker-folder-stops-a-replica.md). On a full tmpfs a cell was founded, and served after a kill of all five and of one. The markers came back once there was room. |
| Three expired records were read up to 9 s late under wrong clocks. | Very likely no fault. A record's age has the same margin as a dose's, so that it never expires early. In the engine, one tick whose three clocks were 3.9 s apart made a retention of 20 s last 23.9 s. |
| `confirm-time --passed` may age the doses of a healthy cell that has followed a wrong step. | By reading, no. The true time chooses the step back, with which `--passed` does nothing, or the cell declines it as ambiguous. |
| `isHopeless` gives a disk up while its lender restarts, and a sector that can't be read is never mended. | Those became N936 and B65. The second is now mended in the log, the label and Pebble's files too: see [N550](bugs/N550-damage-gathers-unseen.md#the-rest-of-the-disk). |
| A replica logs that only another build may decide its log, in an ordinary roll. | True, and played: [N1380](bugs/N1380-roll-advises-going-back.md). |
| A snapshot from a damaged disk is logged as `pebble: database does not exist`. | True, of any that ends before its checkpoint. The receiver now says that its sender broke off. `TestASnapshotThatEndsBeforeItsCheckpointPointsToItsSender` holds that. |
| A replica that restarts often may never scrub. | By reading, no. The wait is drawn evenly from 12 hours at each start, so a scrub begins within 12 hours of running on average, however those are cut up. Only restarts that come faster than one scrub would keep it from ending. |
| Installing a snapshot holds the loop for 10 s on a slow disk. | Not played. That replica is behind, and serves nothing meanwhile. |
