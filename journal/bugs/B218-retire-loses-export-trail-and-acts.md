# B218 and K8. `retire` lost some orders' export, the trail and the acts

**Found** by an independent test of a0470668. K8 was a known issue.

**Showed** by the runbook alone. Orders that ended while the hospitals left were in no export, and afterwards `trail` and `acts` exited with 0 and lacked the cell.

**Cause** The operator saved the export before the last move, and `retire` then dropped the cell.

**Fix** `retire` saves all three after the last move, and before it rewrites the configuration. The three commands read those files, and fail if they are missing.

**Left** What the retired replicas serve until they are stopped is not in the saved trail. A patient's saved trail shows every export or list that may have had the patient's records.

**Test** `TestARetiredCellsExportTrailAndActsAreStillReadButNotByARevokedToken`, on real processes.
