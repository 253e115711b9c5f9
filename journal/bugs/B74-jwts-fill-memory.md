# B74. JWTs could fill the replicas' memory

**Found by** an independent model's test of the JSON door.

**Showed.** A subject of 11,000 characters took all five replicas to 1 GiB, since each order holds its sender's name. A new JWT for each request, with 2,000 hospitals in its claim, took one to 1,125 MiB.

**Cause.** The subject had no bound. The cache of verified JWTs was bounded by count, and each entry kept its whole claim alive.

**Fix.** A subject may have 255 bytes, as in OpenID Connect. A grant copies only the names that it gives, and has each role once. The cache holds 32 MiB.

**Cost.** A JWT with a longer subject gets 401. The cache has room for about 50,000 ordinary JWTs, where it had 65,536.

**Test.** `TestBadJWTsAreRefused` and `TestRememberedJWTsAreBoundedInBytes`.

The script that first showed the second fault gives its 2,000 names as one text with spaces, under `groups`. Since [B55](B55-one-role-split-into-words.md) that is one name, so its reads get 403. The Go test gives a list, at an issuer for every hospital, where the grant keeps them all.

That claim was never defined as a list with spaces: no page of 3db4aa1d says that any is split. And no rule could split `"h001 0 1"` but not `"h017 annex"`, which must not give h017. So the product stays, and that script can have no verdict.
With only the claim's name changed to `scope`, which is split, it holds: the replica grew from 60 to 144 MiB in 29,996 reads, and to 97 MiB in its control.
