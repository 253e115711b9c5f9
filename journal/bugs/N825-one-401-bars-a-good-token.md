# N825. One facility's 401 bars a good token while the provider is away

**Found by** an independent model's test of the fixes to OAuth.

**Showed.** One controller served every hospital, and answered 401 to one order of one facility. The provider was away. All 60 of another hospital's orders failed, though the token had an hour left.

**Cause.** An instance never again uses a token that it has rejected, even once the fetch of the next has failed.

**First left open.** One 401 does not say whether the token was revoked. If it was, to use it again leaves calls in doubt where the mapping does not take 401 for "not performed", and a shim that is cut off
from the provider would not give way to its standby (B68). So a fix seemed to need a harmless request with which to try the token.

**Fix.** It needs only the right order. The token is barred for 3 s, in which a standby takes over if it can. After that, and once a fetch has failed, it is used again. Further 401s don't bar it anew.
If it was revoked, the shim is then like any other with [a stale secret](N1105-stale-secret-keeps-the-work.md). It needs no raise.

**Cost.** With a revoked token, no provider, and a mapping that does not list 401, each probe is a doubt where its order used to fail. Probation bounds those, as for any gateway's errors.

**Test.** `TestARejectedTokenIsSoonUsedAgainWhileTheProviderIsAway`.
