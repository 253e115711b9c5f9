# B84. One instance's 401s failed other instances' orders

**Found by** an independent model's test of the connectors.

**Showed.** Three instances answered 401 to everything, and shared a mapping with a healthy one. Up to 10 of its 150 orders failed, and the median wait was 17 s.

**Cause.** Any 401 dropped the shared token, and none was fetched for a second. Calls in that gap were refused, which counted against their instances.

**Fix.** A rejection belongs to its instance. That one waits for the next token, gap and all, and the others keep theirs until it comes. A token for each instance would flood the provider.

**Test.** `TestOneInstancesRejectionHoldsUpNoOther` fails if a rejection drops the token.

**Cost.** If a token is truly revoked, each instance that is called during the next fetch gets its own 401.
