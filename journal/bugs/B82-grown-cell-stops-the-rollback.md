# B82. A cell that was added before `upgrade` made the rollback stop every cell

**Found** by an independent model's test of upgrades, on real processes.

**Showed.** A deployment was rolled to a build with a new version, given a cell with `grow`, and rolled back. Every shared shim ended with `this build lacks a version that the cell needs`, so the first cell failed its orders too.

**Cause.** A cell was founded at its leader's newest version, with none of the checks of a raise. A recovery on five blank disks took the same path.

**Fix.** The deployment has a version, in `version.json`. `init` writes it, `upgrade` raises it, and bundles and backups carry it. A cell is founded at that. A folder with no such file is from before any version but the first.
A stale or missing copy can only found a cell too low, which `status` shows and `upgrade` mends.

**What else we weighed.**
- `grow` could ask the cells, and put their version in the charter. But on hosts the first entry is made with no charter, and so it is on blank disks.
- A key in `unidose.toml` would be refused by the older build, which is the very one that must still start.
- Every later cell could begin at the oldest version. A deployment that was born with this build would then get cells that lack its fixes.

**Cost.** One more file. `upgrade` exits 1 if it can't write that.

**Test.** `TestACellThatIsAddedBeginsAtTheDeploymentsVersion`.
