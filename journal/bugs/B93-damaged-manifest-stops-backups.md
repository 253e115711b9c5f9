# B93. One damaged byte in a manifest stopped all later backups

**Found** by an independent model's test of backups. Each exited 1 with `wrong key`.

**Cause.** Damage to the header of an age file looks just like another key.

**Fix.** If the key opens the same backup's configuration, the manifest is damaged. A wrong key opens neither, and is still refused.

**Cost.** None.

**Test.** `TestADamagedManifestIsReportedAndReplacedAndCostsNoOtherBackup`.
