# N7. The simulator's check of deadlines panicked during a snapshot

**Showed** as a nil pointer in internal/lab/sim/deadline.go, at a rare fresh seed.

**Cause.** A build with other rules may make a call while it restores a snapshot, just before it refuses that snapshot. The check
then read the settings of the replica's old engine, and a blank replica's has none. The product was not at fault.

**Fix.** The check bears an engine with no settings.

**Test.** `TestTheCheckOfDeadlinesBearsACallMadeWhileABlankReplicaRestoresASnapshot`.

**Cost.** None.

**Reviewed.** A second model read the change. With no settings the deadline is zero, so the check passes over nothing that it caught before.
