# B97. An expired order stayed in a quiet cell's log

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** An expired record's bytes should leave the disk within one more retention. In 4 runs of 4, the patient's id was still in `log/` five retentions after the order ended.
In another run an order's id was in a `.log` file of `state/` too. The segments did go, and the record read 404.

**Cause.** Five things kept old bytes until new ones pushed them out, and none went by time:

- The core kept 24 MiB of log that no peer needed.
- The log's files are kept to be written over.
- Pebble keeps its own log until 32 MiB have gathered, and then keeps the file to write over. Each checkpoint there has the orders in flight.
- A deleted row stays in its table until a compaction happens to reach it. This one can outlast even the default retention.
- Pebble's manifest has the first and last key of every table since the replica started.

**Fix.** Four times in a retention a replica *purges* its disk (`replica/purge.go`). It drops the spare log, begins a new file and deletes those that it no longer needs, and compacts all of Pebble.
Pebble now deletes its old logs, and begins a new manifest as often as it will. The rounds go by the cell's time, so restarts put none off, and the replicas take turns.

**Not chosen.**

- To trim by each entry's stamp. That is the leader's wall clock, so one wrong clock would hold the whole log.
- To drop entries that a peer still needs. Under a short retention every restart would cost a snapshot. So a peer that is heard, and saves no checkpoint, still holds the log up to `keep_log_bytes`.
- To stop writing over the log's files. Every sync would take twice as long.

**Cost.** Every 42 hours by default, one replica at a time compacts its tables, and its log's files grow again, which makes those syncs slower. A peer that is away for over 30 s across a leader's purge needs a snapshot.
No version and no format changes.

**Tests.** `TestAQuietCellDropsItsEntriesWithinHalfARetention`, `TestAPurgeLeavesNoEntryFromBehindTheBaseInAnyFile` and `TestPurgesLeaveNothingThatWasDeletedInAnyFileOfTheState` each failed without its part.
`TestAPurgeKeepsTheEntriesThatAPeerWouldNeedAfterARestart` holds the limit.

**Seen.** The script that showed it holds, and so does its control. In a cell that took no further order, no file of any replica or shim had the patient two retentions later.
The id of each instance's last answered call did stay, with its order's id in it. The cell knows the controller by that call, until the next one.
