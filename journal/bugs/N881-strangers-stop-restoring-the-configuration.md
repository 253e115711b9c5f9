# N881. A stray file, or another cell's damage, stopped `restore --configuration`

**Found** by an independent model's test of what the code assumes of other services. A file named `readme` gave `not a directory`. The second way was a lead from reading the code.

**Cause.** Every name in the place was taken for a cell's folder, and every cell's backup was read, even with `--cell`.

**Fix.** Plain files are not listed as folders. With `--cell`, another cell's lost backup is named and passed over.
A folder's list also starts over if a file goes while it is read, since it could otherwise lack both the old manifest and the new.

**Cost.** None.

**Test.** `TestAFileBesideTheFoldersIsNotListedAsOne` and `TestOneCellsConfigurationIsRestoredThoughAnothersBackupIsLost`.
