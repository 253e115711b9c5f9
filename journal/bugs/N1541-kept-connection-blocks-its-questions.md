# N1541. A connection that was kept for lost replies locked out a system that serves only one

**Found by** an independent model's [test of the last fixes](../third-test-of-the-last-fixes.md), as a lead.

**Showed.** A `lines` or `mllp` cabinet with `settle` served one connection, and left others in its backlog or closed them. It lost calls or replies for 2.5 s.
It then got no question for a minute: half of 16 orders stayed in doubt, and the rest failed. 3db4aa1d and 6b4191c7 do the same.

**Cause.** The shim gave up the silent connection, and kept it open for its late replies. [N390](N390-kept-connection-locks-a-system-out.md) and [B38](B38-late-proof-is-lost-with-a-connection.md) let go of
such a connection only if it was kept for a *second* answer, and had answered something since. One that owed a first answer was kept for as long as the system seemed to hang.

**Fix** (`shim/blocking.go`). B38's trial now covers every old connection of a system that can settle. Once a later one is silent, or 16 have failed, the shim asks on the old one about a call that it has answered.
If there is none, it takes one that the cell has asked about. If that is answered, it puts the same question on a new socket. Only if that stays silent for `timing.call` does it hang up.
It also closes the connections that wait behind, which would each be in the way in turn. It needs no raise.

Six such cases on real processes then dispensed all 16 orders, the slowest in 9 to 12 s, or about 19 s if new connections were closed.

**What failed.** The first version queued that question as soon as a dial failed. By reading, the shim would have crashed if the old connection ended in the same turn. The question now waits for a heartbeat.

**Not chosen.** To hang up on every silence. A late reply is the only proof of a false void, and the only word of a controller that has been replaced.
To ask about any call that the connection owes, which could void one out of its lane's turn.

**Cost.** A system that hangs gets a few more questions, at doubling gaps. One that refuses new connections, and answers on the old, may allow only one, or may be finishing its calls before it stops. Nothing tells those apart, so it is given five times `timing.call`.
A reply that comes later still, about 19 s after its call by default, is lost. `settle` finds it, unless a spare has taken the address, and then it needs a person.
The wait was one `timing.call` until an independent model's test of this fix lost a reply so.

**No fix without `settle`.** Such a system can't be asked anything. A shim reads the same bytes from one that is blocked and from one that hangs, and whose late replies are all that can clear its doubts.
The restart that `--void-absent` asks for ends the connection. Over `http`, `sockets` must be no more than the server serves.

**Tests.** `TestDoubtsClearAtASystemThatServesOneConnectionAndKeepsIt`, and the three in `shim/blocking_test.go`.
