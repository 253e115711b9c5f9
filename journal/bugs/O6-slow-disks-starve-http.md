# O6. Slow disks cut a cell off from a healthy HTTP system

**Showed.** `slow-disks-starve-http-system.py`: with syncs of 1.5 s and a keep-alive of 2 s, no call reached the cabinet in 50 s.

**Cause.** One idle socket wore the whole set, which closed the epoch. To open the next and bind a call took longer than the new sockets might be idle.

**Fix.** An idle socket is renewed within its epoch (`connector/idle.go`). The new one is opened first, and kept only if the old one is then still open, the set is still in use, and the
renewal is not overdue. Otherwise the epoch ends as before, so none outlives a restart of its system's process. A machine that is reset closes no socket. For that, the shim also ends its
epoch rather than forward a call whose first vote came over `timing.call` ago, and the connector writes no call that it has held for a third of that time.
A set too small for canaries renews too, once the server has closed one of its sockets.

That alone left `--void-absent` resting on time. A call's votes could be held up while it went into doubt, was listed, and its system's machine was reset. It then left on a socket
that had been renewed since, after the operator had voided it. So a renewal now needs proof (`connector/renew.go`). Once the new socket is open, the old one is shut for writing. The machine
that accepted it closes its end in turn, and one that has been reset answers with a reset. A socket that is wanted as a canary has another give that proof.

**Test.** `TestIdleSocketsAreRenewedWithinTheirSetBeforeTheServerClosesAnyOfThem`, `TestASetTooSmallForCanariesIsRenewedOnceTheServerHasClosedASocket`,
`TestNoSocketIsRenewedAcrossARestartOfItsSystem`, `TestNoSocketIsRenewedAcrossAResetOfItsSystemsMachine`, `TestRealServersAnswerTheEndOfASocketAsARenewalNeeds` and `TestACallWhoseLastVoteIsLateEndsItsEpochRatherThanGoOnARenewedSocket`. The reproduction holds.

**Cost.** While sockets are renewed, up to 32 more than `sockets` are open for a moment. A renewal takes one more round trip. A server that resets an idle socket when
its client ends it, or keeps it open for a third of `timing.call`, gets a new epoch in place of each renewal, which on slow disks starves it as before.

**Tests replaced.** `TestASetOfSocketsIsReplacedBeforeTheServerClosesAnyOfThem` demanded that an idle set wear out, which was the bug. Its successor keeps both of its bounds:
no socket is used after four fifths of the keep-alive, and on average none is renewed before half of it.

**Reviewed.** A second model traced renewal against a restart, a reset, and a pause of the shim at each step, by reading, and found no gap but the one that the proof has since closed.
The replaced test was compared with the old one, and keeps its bounds.

The proof was tried on the plain HTTP servers of Python and Node.js, before a first call and between calls. Both close in turn, as a renewal needs.

A third model tried it over TLS, on the servers of Python (threads and asyncio), Node.js and Java, with TLS 1.2 as well for the first and for Node.js. Sockets were renewed through idle spells of 4 s, and every
call was answered. In an earlier run, on a machine that was overloaded, one Python server's set wore out, for a reason that was not traced.
