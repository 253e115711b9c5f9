# B62. A revoked token worked again after a restore

**Found** by an independent model's test of the limits that the documents admit. The site was lost with its folder, between a revocation and the next backup. The token then released a dose, and no command had said a word.

**Cause.** `unfence` repeats the revocations that its folder or another cell has. With neither, it took their absence for proof that there were none.

**Fix.** `restore` marks a folder that it makes. From such a folder `unfence` names the tokens that would work, and refuses until it is given `--tokens-checked`. It does not ask if a cell has survived, or if the folder's own token is the only one.
To revoke them all would stop every hospital in the middle of a disaster. To have `token revoke` write to the backups' place would need that place's key wherever tokens are revoked.

**Cost.** One more step, only when the folder was lost too.

**Test.** `TestACellComesBackElsewhereFromItsBackupAndItsKeyAlone`.
