# N3120. A restore made an entry twice, behind a release that no log had

**Found** by the simulator, in a sweep with spares.

**Showed** with a backup that had a released order, and short logs of both the cabinet and the register. The operator passed the missing release with `--despite`, and was asked nothing about the register.

**Cause** `unfence` judged what a pending order may call next by the logs alone. Those lacked the release, so the entry did not seem to be next.

**Fix** If the cell knows of an act that the logs lack, any of that order's other calls may be next. Each log that nothing shows to be whole then needs the operator's word.

**Test** `TestAPendingBillNeedsTheOperatorsWordThoughItsReleaseIsInNoLog`.
