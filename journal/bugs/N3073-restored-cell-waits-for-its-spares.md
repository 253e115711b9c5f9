# N3073. A restored cell waited for its spares

**Found by.** An independent test of the cure of [the holders](../holders.md).

**Showed.** With two spares in the file and off, it had no leader.

**Cause.** A restored disk has no log, and so counted as lost.

**Fix.** A fenced disk does not count. `status` now ends by naming the machines that a cell waits for.

**Test.** `TestARestoredCellNeedsNoSpareAndASparesNewerDiskCanBePutBack`.
