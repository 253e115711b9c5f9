# N824. A token with no life left was still sent for a second

**Found by** an independent model's test of the fixes to OAuth.

**Showed.** With tokens of 13 s, and an API that allowed no grace, 3 of 200 orders failed: one at each token's end.

**Cause.** The fix of B85 used a token with `"expires_in": 0` until the next fetch. Its case had 2 s of grace, which hid that.

**Fix.** The first 0 after a token that had a life means "over", and calls wait for the next fetch. A second 0 in a row means "never".
To compare the tokens' text was weighed: a provider that made a fixed token endless would then be refused for good.

**Test.** `TestATokenIsNotSentInItsLastSecond` fails without the fix.

**Cost.** With such a provider, calls wait for about a second at each token's end.

**Not covered.** If a shim's very first fetch falls in a token's last second, that 0 can't be told from "never".
