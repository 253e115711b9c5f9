# N925. A revoked token vouched

**Found by** an independent model's test of the operator's tools.

**Showed.** Five replicas lost power just as `token revoke` returned. Three came back, heard each other, and each took the revoked token's vouch.
So did a lone replica that had missed the revocation, which the documents admitted.

**Cause.** A vouch went by what the replica and its peers had applied. The commit index is never stored, so with no majority the last second of the log stays unapplied. Nor did anything make a replica hear a peer first.

**Fix.** Revocations in the unapplied end of the log bar a vouch too, and go in the heartbeats to a suspect. A token's vouch takes effect only once two peers with logs have told theirs.
Any three logs have every committed revocation. Until then the replica holds the word in memory, and tries it again.

**Not chosen.** To answer 503 until then would break a runbook that starts and vouches for one machine at a time. To keep the held word in the data folder would let it be copied with a disk, and vouch for that copy later.

**Failed.** At first the act was noted only as the vouch took effect, and a test showed that a crash then left no trace of a word that had been accepted. It is noted when it is given, so `acts` lists a revoked token's attempt too.

**Cost.** A replica that stops before it has heard two peers must be vouched for again. A revoked token may be told 204 by a lone replica, to no effect.
A revocation that was logged and never committed bars its token from vouching. A peer on an older build tells only what it has applied. No version is needed.

**Tests.** `TestARevocationThatNobodyKnowsToBeCommittedBarsAVouch`, and `TestALoneReplicaHoldsAVouchUntilItsPeersCanSpeakForTheToken` on real processes.
