# N926. Clients accept a replica's revoked key

**Open.** SECURITY.md admits it. An independent model's [test of the operator's tools](../test-of-the-operators-tools.md) **found** that it shows on real processes.

**Shows.** A machine has a replica's revoked key and its address. After `revoke` exits 0, a client with the current `ca.pem` accepts the old certificate, which was good for 45 more days, and sends its token and its order there.
The order gets 503, since the peers do refuse the key.

**Cause.** A revocation is the project's own signed statement, which no stock TLS client can read.

**No fix is possible for a stock client.** Its verdict on a server follows from four things: its `ca.pem`, the name that it dials, its clock, and the chain that it is shown. It asks nobody else.
The thief shows the chain that was good before `revoke`, which changes none of the other three. So the verdict is the same, until the client gets a new `ca.pem`, dials another name, or the certificate ends.
The first is [replacing the authority](../../docs/operating/keys.md), which does end it.

| Weighed | Why not |
| --- | --- |
| A standard CRL beside `ca.pem` | The client needs a new file, so it gains nothing over a new `ca.pem`. Go's TLS reads no CRL. And a revocation ends a range of serial numbers, which a CRL can't say. |
| A certificate that demands a stapled OCSP answer | Go's and Python's default clients ignore the demand. The authority would have to sign every few hours. |
| Certificates of an hour | That only narrows it, and an hour's outage of the authority's machine would then stop every ward. |
| The Go client asks other replicas first | It covers no other client. A new client may reach the thief first, and to wait for a majority would stop its calls to a cell that has none, such as `vouch`. |

None of those was built.

**Reproduction.** `testdata/known-bugs/run N926`.

**Checked anew, and closed as a limit.** The verdict is a function of four inputs, and `revoke` can reach none. I looked for a fifth: the token. A client sends it only after the handshake, so binding it to a replica comes too late for the order in the same request.
The proof stands, and is one sentence of the fault model. Certificates of a day for clients were weighed and not built. They need the authority to sign 45 ahead, peers to hand out each only to an unrevoked key,
and the keys for them to be kept from the replica that will use them: a new protocol, and a new way for a replica that was away for a day to serve nobody. That is not cheap, and it only narrows the case.
