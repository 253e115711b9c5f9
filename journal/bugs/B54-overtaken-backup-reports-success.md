# B54. An overtaken backup reported success

**Found** by an independent model's test of what the code assumes of other services. A slow backup set the age to 1 s, and `restore` took another that was 20 s old.

**Cause.** A backup's name, which says which is the newest, is taken before its state is read.

**Fix.** A backup goes again if a manifest with a later name is there, or if one with a later state has come meanwhile. If it is overtaken twice it reports the second, which began after it did.
To report the first at once would be wrong after a list that was falsely empty, when the later name is an old backup's.
This also ends the `no such file or directory` of a backup whose draft another had pruned.

**Cost.** Two backups that overlap may copy a cell three times.

**Test.** `TestABackupThatWasOvertakenIsStillTheOneThatIsRestored`.
