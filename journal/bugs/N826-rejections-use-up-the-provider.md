# N826. One instance's 401s used up the provider's allowance

**Found by** an independent model's test of the fixes to OAuth.

**Showed.** One controller answered 401 to everything, and the provider gave 10 tokens a minute. It was asked about 100 times, and a third of a healthy instance's orders waited over 10 s.

**Cause.** Each 401 brought the next fetch forward, however many new tokens that instance had rejected.

**Fix.** Each token that an instance rejects doubles the age that the next must have before a 401 is blamed on it, from 2 s up to a minute. Until then the instance goes on using it. A success clears that.
To have the instance wait out the gap was weighed: one facility's 401s could then hold up the others at that instance for a minute.

**Test.** `TestAnInstanceThatRejectsEveryTokenSparesTheProvider` fails without the fix.

**Cost.** If the provider itself gave bad tokens for a while, the last may be used for up to a minute after it is mended.

**Not covered.** An instance that mixes successes with 401s can still cause a fetch each second. The provider's `Retry-After` is not read.
