# N88. With nothing to replay, the lost time of a restore with memory aged no dose

**Showed.** In a review of [N50](N50-replayed-dose-counts-from-confirm-time.md). Ten hours were lost in which no order came. A dose from before the snapshot then counted for 34 hours.

**Cause.** The logs' latest lines, which show that the lost time has passed, went only with a page of forgotten orders.

**Fix.** If there is no such page, they go alone (`operator/replay.go`).

**Test.** `TestTheLostTimeAgesADoseThoughThereIsNothingToReplay`.

**Cost.** Such a replay takes one more step, so `unfence` must be of the cell's build.

**Reviewed.** A second model ran it with a lost time of 20 minutes and a step that went too far, in the test of [N50](N50-replayed-dose-counts-from-confirm-time.md)'s short step.
