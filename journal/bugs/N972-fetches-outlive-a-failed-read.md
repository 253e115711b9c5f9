# N972. A backup's fetches outlived a read that had failed

**Found** by the race detector, in `TestAKeptBackupThatLacksAPieceFailsVerifyUntilABackupHasReportedIt`.

**Showed.** The test put a piece back into its store, and nothing ordered that after a fetch from an earlier `Verify`.

**Cause.** A read fetches a few pieces ahead. At an error it cancelled those, and returned without waiting for them.

**Fix.** It waits.

**Cost.** None.

**Test.** That one shows it only by chance. `TestAReadThatFailsLeavesNoFetchBehind` holds a fetch, and fails without the fix.

**Reviewed** by a second model, which wrote that test. A read of a folder can't be cancelled, so a failed read now waits for a file that hangs, as a sound read always did.
