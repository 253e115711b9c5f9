# Checking SECURITY.md against the code

Each claim of [SECURITY.md](../SECURITY.md) was held against the code that should make it true. *Played* means on real processes, with a token that was then revoked, and a replica
restarted. *Tested* names a test that already holds it. The rest was only read.

| Claim | How | Found |
| --- | --- | --- |
| Nodes speak only over mutual TLS, and are known by their certificates. | Tested: `InternalPortRefusesStrangers`, `DialerRefusesAnyNodeButTheOneItWanted`. | True. Only a replica's certificate names a host, so a shim's key can't pose as a replica to clients. |
| Only the authority revokes a key, and what its thief revoked ends with it. | Tested: `OnlyTheAuthorityCanRevoke`, `WhatTheThiefOfAnAuthorityRevokedEndsWithThatAuthority`. | True. The cell files a forged revocation as an act, and no node obeys it. |
| A revoked key can do nothing at a replica, a shim or a command. | Tested: `ARevokedReplicaKeyIsCutOffAndCannotForgeAReply`, `ARevokedShimKeyCannotReportOnALiveCall`. | True. The page now adds that tokens which a replica's key issued go on working. |
| A node that has just started believes no replica until two have briefed it. | Read, for messages and snapshots. | True. A replica listens to a shim before that, but takes its reports only while it serves. |
| A shim speaks only for its own system, and voids only a call in doubt, at a bounded pace. | Tested: `AStolenShimKeyCannotVoidALiveCall`. | True. |
| An admin's acts are all listed, and revoking it leaves only what the page names. | Played: a full list of tokens, 500 MB of acts, and settings at their extremes, with every system deferrable. | False four times: [N80](bugs/N80-time-walked-away.md), [N81](bugs/N81-dated-beyond-retention.md), [N82](bugs/N82-token-list-too-long-to-read.md) and [N84](bugs/N84-all-acts-in-memory.md). No setting stopped a replica. |
| A revoked token can do nothing. | Read, for each route. | True of all that goes through the log. A replica that missed the revocation and has no majority still takes its vouch. Nothing there can know better, and a vouch is only needed when there is no majority. The page now says so. |
| An admin can't forge what a move carries. | Tested: `ASealIsGoodOnlyForItsStatementAndWhileItsKeyIs`. | True. |
| Each role reaches only its own routes and hospitals. | Tested: `EachTokenIsRefusedWhereverItDoesNotBelong`. | True. |
| What a pharmacist's token can do. | Played: evidence with odd requests, replies and times. | [N83](bugs/N83-any-text-as-a-call-id.md). The page left out that it reads calls, closes incidents, and can answer or fail an order in flight by evidence. Those are the role's work. |
| Each read is in the trail. | Read, for each route. | True. Refusals during a stop were not: [S12](bugs/S12-clean-stop-drops-reads.md). |
| A bundle has no token, and a data folder no key. Keys last 45 days, and the authority ten years. | Read. | True. |
| How a secret ends. | Read. | JWTs were missing, and the runbook said to revoke one at its provider, which no replica would learn of. Both are mended, and so is [N15](bugs/N15-one-clock-refuses-a-jwt.md). |
