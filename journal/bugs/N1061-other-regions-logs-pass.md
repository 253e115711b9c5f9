# N1061. Another region's logs passed `unfence`

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** With blank disks and no shim's memory, the other region's files replayed nothing, and the cell served without its doses.

**Cause.** A line of any configured cell was taken for a neighbour's.

**Fix.** A log whose calls are all of cells that share no system with this one is a sign. One with both is taken, since a vendor's export may cover two regions.

**Cost.** Such an export needs `--despite` if this region has never called it.

**Test.** `TestAnotherRegionsLogsAreRefused`.
