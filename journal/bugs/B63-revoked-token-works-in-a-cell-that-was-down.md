# B63. A revoked token worked in a cell that was down

**Found** by an independent model's test of the limits that the documents admit. It released a dose there 10 s after the cell was back.

**Cause.** Only a command or a file carried tokens between cells.

**Fix.** Each replica asks one replica of another cell each second which of its tokens are revoked there, and puts those in its log. One that has just started asks at once. No cell waits for an answer, since one cell's failure must not stop another.
Revocations of keys are signed by the authority. These are not, since an admin who revokes a token need not have `ca.key`, and no cell holds a secret of the token that a thief in another would lack.

**Cost.** One TLS handshake a second for each replica of a deployment with several cells. A stolen replica's key can now have tokens revoked in every cell at once, where before that waited for the next token command. It can't have one accepted.

**Test.** `TestARevocationReachesACellThatWasDown`.
