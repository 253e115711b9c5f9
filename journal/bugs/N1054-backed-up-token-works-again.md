# N1054. A revoked token that came with `--with-keys` worked again

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** The deployment's own token was revoked after the backup. After a total loss, `unfence` asked for no check, and that token placed an order.

**Cause.** The fix of [B62](B62-revoked-token-works-after-a-restore.md) passes over the folder's own token, as the operator's choice. Here `restore` had put it there.

**Fix.** The folder notes that its token came from the backup, and `unfence` then names it too. The refusal also speaks of nodes' keys.

**Cost.** Such a restore always needs `--tokens-checked`.

**Test.** `TestUnfenceNamesTheTokenThatCameWithTheBackup`. A second model saw it fail with the fix undone.
