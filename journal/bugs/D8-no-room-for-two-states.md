# D8. A replica with no room for a second state neither caught up nor stopped

**Showed.** `no-room-for-two-states.py`. It filled its disk with 60 snapshots in 40 s, and stayed `recovering`.

**Cause.** A snapshot that could not be received was only logged, whatever had failed.

**Fix.** A failure of the receiver's own disk stops it, with a line that says that a snapshot needs room. Errors of the connection or the archive stop nothing,
and a name that a sound disk would refuse is an error of the archive. The runbook and docs/benchmarks.md say that a disk needs room for two states.

**Test.** `TestAReceiverIsStoppedByItsOwnDiskAndNotByItsConnection`.

**Cost.** Such a replica now exits, and does so at each start until it has room.

**Reviewed.** A second model read which errors stop a receiver, and found none that a connection can cause. The kept executables share that disk: see
[N34](N34-kept-build-on-a-small-or-noexec-disk.md).
