# B85. A token with no life left lasted for ever

**Found by** an independent model's test of what the code assumes of other software.

**Showed.** A provider repeated a token until it expired, and in its last second said `"expires_in": 0`. One order failed at each token's end.

**Cause.** x/oauth2 gives that a zero expiry, which we took for "never".

**Fix.** Such a token is used, and renewed after a second. The wait doubles up to a minute, since a provider may truly mean "never". A token with no `expires_in` is renewed each minute, which also mends an API that answers 403 to an old one.

**Tests.** `TestATokenThatIsRepeatedUntilItsEndIsThenReplaced` fails without the fix. `TestAProviderThatMeansNeverByZeroIsSeldomAsked` holds the other meaning.

**Cost.** A fetch a minute from such providers. An unstated life of under a minute still ends in a 401.
