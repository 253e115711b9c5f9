# N926. Clients accept a replica's revoked key

**Open.** SECURITY.md admits it. An independent model's [test of the operator's tools](../test-of-the-operators-tools.md) **found** that it shows on real processes.

**Shows.** A machine has a replica's revoked key and its address. After `revoke` exits 0, a client with the current `ca.pem` accepts the old certificate, which was good for 45 more days, and sends its token and its order there.
The order gets 503, since the peers do refuse the key.

**Cause.** A revocation is the project's own signed statement, which no stock TLS client can read.

**Tried.** No fix was. None is possible for a client that has only the same `ca.pem`. To replace the authority ends it.

**Left to try.** It can be narrowed by shorter certificates, by a standard CRL beside `ca.pem`, and by having the Go client fetch the signed revocations.
The authority may already sign a CRL, but that needs serial numbers, which are not recorded.

**Reproduction.** `testdata/known-bugs/run N926`.
