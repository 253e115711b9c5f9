# B17. Old logs passed `unfence`, though the shims knew better

**Found** by an independent model's test of the limits that the documents admit. `unfence` was given the copies that were made with the backup. Resends then doubled ten of ten doses.

**Cause.** A witness said only how far the cell's log had gone, and that was used only to skip positions.

**Fix.** A shim also testifies to calls that it saw performed, and `unfence` demands those in the logs. [The options](../whole-logs.md), and what is left when no shim survives.
The same sign finds an instance that was added in the lost time and that the configuration lacks, and a rotated log whose older files were left out.

**Cost.** A shim looks for `ref` in each reply. Its memory file and testimony grow by 27 bytes for each instance, and by up to 7 KB.

**Tests.** `TestLogsThatLackACallWhichAShimSawAreRefused`, and `TestAShimTestifiesToTheFirstAndLastCallsThatItSawPerformedThoughItHasRestarted`.
