# N825. One facility's 401 bars a good token while the provider is away

**Found by** an independent model's test of the fixes to OAuth.

**Showed.** One controller served every hospital, and answered 401 to one order of one facility. The provider was away. All 60 of another hospital's orders failed, though the token had an hour left.

**Cause.** An instance never again uses a token that it has rejected, even once the fetch of the next has failed.

**Still open.** To use the token again after a failed fetch was weighed, and not built. One 401 does not say whether the token was revoked.
If it was, each call would be left in doubt where the mapping does not take 401 for "not performed", and a shim that is cut off from the provider would not give way to its standby (B68).
A fix needs a harmless request with which to try the token.

**Test.** `one_401_bars_a_good_token_test.go`, among the known bugs, fails.
