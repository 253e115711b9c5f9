# S13. A good JWT got 401

**Showed.** `good-jwt-refused-for-good.py`. With a provider that takes 3 s to give its keys, a good order got a final 401 after a replica's restart, and again after a new key.

**Cause.** A key that the replica had yet to fetch was taken for a false signature.

**Fix.** A token that names no key which we have waits for a reading of the keys that began after it came. It gets 401 only if that reading succeeded and lacks its key, and otherwise 503. At most 256 requests wait. A false signature under a known key id, or a token whose own claims are bad, still gets 401 at once.

**Test.** `TestAJWTWhoseKeyHasYetToBeFetchedIsNotRefused`, `TestAJWTWithAnUnknownKeyIsRefusedOnlyOnceTheProviderHasBeenHeard` and `TestOnlyAFewRequestsWaitForAnIssuersKeys`.

**Cost.** Such a request may wait for up to 10.5 s. A provider must give a new key a new id.

**Reviewed.** A second model read the wait for a fetch for races, and found none. A replica's own clock could still refuse a good JWT: see
[N15](N15-one-clock-refuses-a-jwt.md).
