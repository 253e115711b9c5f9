# N823. A standby's renewals ended the holder's token

**Found by** an independent model's test of the fixes to OAuth. The fix of B86 had caused it.

**Showed.** A provider kept one live token for a client. With a standby, 2 to 4 of 160 orders failed, one for each 401.

**Cause.** The timer that renews a token ran in every shim that had once connected.

**Fix.** The timer fetches only in a shim that holds an epoch. A standby asks each second whether it does, and forgets a token of unknown life once its renewal is due.
To start the timer at the first call was weighed: a holder that became a standby would then go on renewing.

**Test.** `TestAStandbyRenewsNoTokenUntilItTakesOver` fails without the fix.

**Cost.** A standby needs the provider when it takes over.

**Not covered.** With such a provider, the fetch for a standby's dial still costs the holder a 401, and two shims that each hold an epoch end each other's tokens. Both were so before B86.
