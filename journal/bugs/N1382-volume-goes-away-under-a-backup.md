# N1382. A volume that went away under a backup sent all later ones to its mount point

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** That backup failed. The next exited 0, on the root disk, and `status` showed a fresh age.

**Cause.** Each write made its missing folders, so the remaining pieces landed under the mount point. The check of [B33](B33-unmounted-place-takes-the-backups.md) was content with any object.

**Fix.** No folder is made in a place that has had the cell's backup. A first backup must make them, so pieces alone no longer pass the check either.

**Not chosen.** To demand a manifest. A backup must be able to do without one that is gone.

**Cost.** A place that has lost every manifest and every configuration is refused as emptied.

**Test.** `TestABackupWhoseVolumeGoesAwayDoesNotMakeAPlaceOfTheMountPoint`.
