# R6. A crash during a rolling upgrade halted the cell

**Showed.** `crash-during-an-upgrade.py`, and with `power`. All five came back on the new build, and the cell was halted for `build` until a person found the
old executable.

**Cause.** Only the old build might decide the last entries, and installing the new one had removed it.

**Fix.** If no machine has rebooted, the new build [takes over](L1-rules-that-never-return.md). Otherwise a replica goes back to the old one.
- Each replica copies its own running executable into `builds/` in its data folder, and keeps the last three. No snapshot reaches that folder.
- If the cell has a leader and has waited eight election timeouts for a build, a replica checks its copy against the build's hash, logs that it is going back,
  and executes it. Replicas wait in turn, since one is enough. The new build then takes over as in any upgrade.
- It does so once for an entry in each boot, so a copy that hangs can't keep a mended build from running.
- The new build writes nothing that the old one can't read, since a build refuses a disk of any other format before it writes.

**Test.** `TestACellThatIsKilledDuringAnUpgradeServesAgainByItself`, `TestAKeptBuildIsTriedOnceForAnEntryAndOnlyIfItIsWhole` and
`TestOnlyTheThreeBuildsThatRanLastAreKept`.

**Cost.** Up to three executables on each disk, which must allow execution. A start reads the copy, or writes it. The replica that went back stays on the old
build until it is restarted.

**Reviewed.** A second model found [N33](N33-late-replica-goes-back-a-build.md) and [N34](N34-kept-build-on-a-small-or-noexec-disk.md), and both forms of the
script held with their fixes. From reading, no name in a snapshot can reach `builds/`, a damaged copy is made again at the next start or passed over, and a new
build with other rules checks the old one's digest and stops. The outsider's `rot` had been made to skip `builds/`, and is as it was. Chaos and the measurement
of disks still skip it, which leaves them the files that they had before.
