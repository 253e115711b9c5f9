# B61. The console passed a pharmacist's token to a revoked key

**Found by** an independent model's test of the JSON door.

**Showed.** A replica whose peer port refused a stolen key still sent it the bearer token of whoever opened the page of refusals. Its dials also outlived their requests: 13,000 sockets in a minute, with one peer dropping packets.

**Cause.** It trusted by the files on its disk, and not by the revocations that it had learnt. And `http.Transport` lets a dial go on after its request.

**Fix.** It dials as it does a peer port, with `Identity.Dialing`, which also checks the peer's name. The connection is its own, and ends with the request's three seconds. No other node uses `keys.Trusting`.

**Weighed, or tried and dropped.** Asking over the peer port would pass no token at all, but needs a message that the last release lacks.

**Cost.** None.

**Test.** `TestATokenIsNotPassedToAKeyThatTheReplicaHasHeardIsRevoked`.
