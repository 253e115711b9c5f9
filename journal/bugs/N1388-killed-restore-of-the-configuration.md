# N1388. A killed `restore --configuration` could not be run again

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** A second run refused, or the folder was left without `backup.key`.

**Cause.** The first run had put a new `ca.key` and `token` in the folder, and the second took those for the operator's copies, which the backup knew nothing of. And the backups' key was written after the configuration, which ends the step.

**Fix.** The draft marks the secrets that it has made, and the next run takes just those back. The backups' key is written first. A `ca.key` of another authority is refused in words that say what to do.

**Cost.** None. A kill between the configuration and the bundles still leaves those to `bundle` or `readdress`.

**Test.** `TestAFolderWhoseRecreationStoppedBeforeItsLastFileIsRecreatedAgain`. No test holds the order of the backups' key.
