# N3072. A spare's newer disk could not be put back after a restore

**Found by.** An independent test of the cure of [the holders](../holders.md).

**Showed.** The spare heard the restored cell. When the operator then put the newer disks back, it kept its disk and held no name.

**Cause.** It had written the restore's stamp over its holders, and could not find its name from its disk.

**Fix.** A machine with no `holders` file goes by those in its disk's checkpoint, and the runbook deletes that file on each newer disk. To undo the stamp takes the operator's hand: a spare that ignored it could serve beside the restored cell.

**Test.** `TestARestoredCellNeedsNoSpareAndASparesNewerDiskCanBePutBack`.
