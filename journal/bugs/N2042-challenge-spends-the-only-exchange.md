# N2042. A server that closes each socket got no calls

**Found** by an independent model's [test](../test-of-voids.md). It came with the challenge.

**Showed.** An `http` system with `settle` that closes each socket after one response, as an HTTP/1.0 server does, got one call in its life, or none with `store`. Release ecc3a521 served it.

**Cause.** The challenge's response closed a socket. That wore the set, and the next set was challenged in turn.

**Fix.** A challenge's socket has a successor, which is opened before the question is written and takes its place after the response. So no socket of a set is opened after a restart.

**What is left.** A `lines` or `mllp` system with `settle` must take more than one message on a connection, since the challenge is the first. The changelog says so.

**Test.** `TestAServerThatClosesEachSocketGetsACallAfterItsChallenge`.
