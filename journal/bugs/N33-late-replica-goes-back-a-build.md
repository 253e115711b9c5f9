# N33. A replica that missed an upgrade waited for the old build while its snapshot was on its way

**Showed.** In the simulator, while reviewing R6. A replica was down during an upgrade, and came back on the new build with old entries in its log. Until its
snapshot came, it said that the cell was halted for `build`. From reading the shell, a snapshot that took over 3.2 to 8 s, by the replica's turn, was then
broken off, and the replica went back to the old executable and stayed on it.

**Cause.** A replica waited for a build whenever nobody ran the build of its next entry, even if its peers had long since applied that entry.

**Fix.** It waits for no build while it has a leader, and hears a peer that has applied the entry (`internal/core/replica/build.go`).

**Test.** `TestAReplicaThatMissedAnUpgradeWaitsForItsSnapshotAndNotForTheOldBuild`.

**Cost.** None.

**Reviewed.** A second model read the fix against a cell with no leader, and a peer that restarts, and found nothing. A leader that is itself behind the one peer which has applied the entry was not settled by reading. A third model played that case, and the cell goes on with the new build: `TestALeaderThatIsBehindTheOnePeerWithADigestCatchesUp`.

**Tests replaced.** That scenario failed on 12 of 120 seeds before it had built its state. A heartbeat with the digest was still on its way when the four restarted, so they rightly waited for nothing.
They now stay down for one hop, 1 ms, and it passes on all 120. It demands what it did.

**The replacement was checked** by another model. The old scenario failed on 9 of 60 seeds, and those that were read gave up at the wait that only sets the scene, for a leader that waits for the old build.
To go on with a digest is right, so the test was wrong. The new one passed on all 60. It still demands that state, and then that all five serve, within the same limits.
