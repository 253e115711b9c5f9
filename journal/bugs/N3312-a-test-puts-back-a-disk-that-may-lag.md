# N3312. A test put back a disk that may have lagged

**Found by.** `TestARestoredCellNeedsNoSpareAndASparesNewerDiskCanBePutBack`, in one run of two under the race detector.

**Showed.** With the newer disk put back beside four blank ones, the cell had a leader and stayed fenced.

**Cause, by reading.** The test copied one disk as the cell was killed. That need not have the last entry which a shim has seen, and then the fence is right. The line that names the witness was not in the logs that were kept, so this is unconfirmed.

**Fix.** The test ends the shims, reads through the holder, kills the cell, and starts the shims again. What it demands is the same. It then passed four runs of four.
If it fails again, suspect that the shims remember the restored cell, which would be the product's bug.
