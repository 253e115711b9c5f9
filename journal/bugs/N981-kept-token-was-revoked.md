# N981. A revoked token is put back for a restore

**Fixed. Found** by an independent model's test of the operator's tools, on real processes, beside [N1620](N1620-revoked-key-returns-with-a-restore.md).

**Shows.** The first token is replaced and revoked after the last backup. Every disk and the folder are lost, and the operator puts back an old copy of `token`. `unfence` names no token, and the revoked one works.

**Cause.** `checkTokens` takes it that an operator vouches for their own token by using it. Nothing that survived knows of the revocation.

**Not tried.** `unfence` could name that token too. Every restore with a kept `token` would then need `--tokens-checked`, including those that pass today with no such step.

**Closed.** A revocation is now [noted at the backups' place](../horizon.md#a-kept-token-that-was-revoked). `TestAKeptCopyOfTheFoldersTokenIsPutBackOnlyIfItWasNotRevoked` holds it.

**Reopened** by an independent test of a0470668. If the place was away, `token revoke` only warned, and exited with 0. It now fails until the note is stored, and leaves one even if `tokens.toml` can't be written. The same test shows it. A folder knows only the places to which it has itself taken a backup.
