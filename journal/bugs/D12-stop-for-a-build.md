# D12. A replica that stopped for its build was marked as diverged

**Showed.** `unidose-lab sim --seed 19949825891001`. A replica on stricter rules rightly stopped, and gave divergence as its reason, which condemns a sound
disk.

**Cause.** The turn went on after `apply` had found a reason to stop. A heartbeat that was due then compared digests, and overwrote the reason.

**Fix.** The first reason stands (`internal/core/replica/failure.go`), and the turn ends with it.

**Test.** `TestAReplicaThatStopsForItsBuildIsNotTakenForDivergedInTheSameTurn`. The seed passes.

**Cost.** None.

**Reviewed.** A second model read the reasons to stop that can arise within a turn, in `apply`, `compareDigests` and `watchForks`. None can overwrite an
earlier one.
A third model let the turn go on and the later reason win, and the test as it now stands then failed.
