# B32. A damaged manifest, or one 404, deleted a backup that was to be kept

**Found** by an independent model's test of backups. Another found the second way: a gateway's plain 404. Either time the next backup exited 0, and deleted the only copy of a history that the cell had left.

**Cause.** Only the newest manifest named the backups to keep, so with it lost nothing was kept. And the S3 library reports any 404 as a missing key.

**Fix.** If the newest manifest is lost, every other that opens takes its place, and the checks for a forgetful cell and another deployment are made against those.
An object is missing only if the list lacks it too. A list is believed only if it shows what the backup has just written, since a web page with status 200 reads as an empty one.

**Cost.** One more list for each missing object.

**Test.** `TestADamagedManifestIsReportedAndReplacedAndCostsNoOtherBackup` and `TestAStoreThatWronglyFindsNothingCostsNoBackup`.
