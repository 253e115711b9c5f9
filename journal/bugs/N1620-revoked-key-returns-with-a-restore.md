# N1620. A revoked key was a replica again after a restore

**Found** by an independent model's test of the operator's tools, on real processes.

**Showed.** A replica's key was revoked after the last backup. The site was lost with its folder, and restored with the kept `ca.key` and `token`. `unfence` said nothing of revocations, and a machine with that key joined the cell and was sent its records.

**Cause.** Keys hung on [B62](B62-revoked-token-works-after-a-restore.md)'s refusal, which is not given if the operator's token is the only one.

**Fix.** The restore of a folder gives every node a new key. So where no person is asked, `unfence` revokes the earlier keys of each node that runs on its new one, and names those nodes. A node that is down, or has an old bundle, is spared, so nothing that works is cut off.

**Weighed.** To refuse whenever the authority was kept, which would stop a restore that follows the steps of 3db4aa1d. To revoke in `restore`, which can't know whether a cell has survived on its old keys.

**Cost.** After such a restore, old machines can't connect, and so neither fence the new cell nor are fenced by it. That was already so after `readdress` and its `revoke`, and with a new authority. From a host's bundle, which lacks `ca.key`, `unfence` now asks for `--tokens-checked`.

**Test.** `TestAKeyThatWasRevokedAfterTheBackupStaysRevokedThoughNoTokenNeedsChecking`. The tester's script passes too.
