# N27. A replayed dose stopped counting early if the outside systems' clocks were slow

**Showed.** In a review of [the replay](R1-replay.md). With logs in the wrong time zone, five hours behind, a forgotten dose counted for 19 hours.

**Cause.** The replay measured each log's lag against the newest call that the cell knew, let anything under a day pass, and then took the lines' times as they were.

**Fix.** It adds that lag to each of the system's lines.

**Test.** `TestAForgottenDoseCountsForAWholeDayThoughTheSystemsClocksAreSlow`.

**Cost.** If the leader's clock was fast when it sent that call, forgotten doses count for that much longer. On empty disks there is no call
to measure by, so the runbook has the operator check the logs' times.

**Reviewed.** A second model read it for a second run of the command, for parked orders and for a leader's clock that is fast, and found nothing.
