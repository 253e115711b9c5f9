# N880. An interrupted backup's damaged piece entered one that reported success

**Found** as a lead by an independent model's test of backups. A test then showed it.

**Cause.** Pieces under a name with no manifest were reused by their names alone.

**Fix.** Such a piece is reused only if it can be read and has its sum.

**Cost.** A backup that goes on from an interrupted one downloads what that had sent.

**Test.** `TestADamagedPieceOfAnInterruptedBackupIsSentAgain`.
