# N972. A backup's fetches outlived a read that had failed

**Found** by the race detector, in `TestAKeptBackupThatLacksAPieceFailsVerifyUntilABackupHasReportedIt`.

**Showed.** The test put a piece back into its store, and nothing ordered that after a fetch from an earlier `Verify`.

**Cause.** A read fetches a few pieces ahead. At an error it cancelled those, and returned without waiting for them.

**Fix.** It waits.

**Cost.** None.

**Test.** That one, which shows it only by chance.
