# L5. A loop that overlooked `ErrNotYet` stopped the cell

**Showed** in `unchecked-error-stops-the-cell.py`.

**Cause** Once a pass has stopped, each step returns a zero value at once, for ever.

**Fix** The library counts the steps that are taken after that, and panics after 4,096. A panic in a stopped pass was already ignored, so the task just waits.

**Test** `TestALoopThatOverlooksErrNotYetOnlyWaits`.

**Cost** None.

**Reviewed.** A second model checked by reading that each step which can wait is counted, and found nothing.
