# B94. The documented remedy never made `--verify` pass

**Found** by an independent model's test of backups. A damaged piece of a kept backup was deleted as the runbook says. `--verify` then failed for a retention, and said nothing of the newest backup.

**Cause.** No backup can send a piece of a history that its cell has left, and `--verify` failed as a whole.

**Fix.** `--verify` judges each backup by itself. A backup reports a kept one that lacks an object, and notes that in its manifest. From then on `--verify` names it and passes.
It is not deleted, since the piece may be put back from a copy.

**Cost.** One more field in a manifest, which older builds pass over.

**Test.** `TestAKeptBackupThatLacksAPieceFailsVerifyUntilABackupHasReportedIt`.
