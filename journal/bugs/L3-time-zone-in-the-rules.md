# L3. A machine's time zone got into the rules

**Showed** in `replicas-in-two-time-zones.py`. Replicas in Berlin and in UTC gave different answers for one task, and two stopped as diverged.

**Cause** `time.Unix` always gives a time in `time.Local`, and `encoding/json` does whenever the offset fits.

**Fix** Package `utc` makes UTC the local zone before `main` runs. The command line and the test kit import it.

**Test** `TestTheMachinesTimeZoneDoesNotReachTheRules`.

**Cost** Every command and log line of an application's program is in UTC, whatever `TZ` says.

**Reviewed.** A second model read how the zone is replaced, also for packages that start earlier, and who imports it, and found nothing.
