# O6. Slow disks cut a cell off from a healthy HTTP system

**Showed.** `slow-disks-starve-http-system.py`: with syncs of 1.5 s and a keep-alive of 2 s, no call reached the cabinet in 50 s.

**Cause.** One idle socket wore the whole set, which closed the epoch. To open the next and bind a call took longer than the new sockets might be idle.

**Fix.** An idle socket is renewed within its epoch (`connector/idle.go`). The new one is opened first, and kept only if the old one is then still open, the set is still in use, and the
renewal is not overdue. Otherwise the epoch ends as before, so none outlives a restart of its system's process. A machine that is reset closes no socket. For that, the shim ends its
epoch rather than forward a call whose first vote came over `timing.call` ago, and the connector writes no call that it has held for a third of that time.
A set too small for canaries renews too, once the server has closed one of its sockets.

`--void-absent` now rests on time in one case: the system's machine is reset, and a call's first vote takes longer to reach a shim that still hears its cell than the call
takes to go into doubt, be listed, and the machine to come back. Closing that gap needs a round trip through the log for each renewal, which was the bug.

**Test.** `TestIdleSocketsAreRenewedWithinTheirSetBeforeTheServerClosesAnyOfThem`, `TestASetTooSmallForCanariesIsRenewedOnceTheServerHasClosedASocket`,
`TestNoSocketIsRenewedAcrossARestartOfItsSystem` and `TestACallWhoseLastVoteIsLateEndsItsEpochRatherThanGoOnARenewedSocket`. The reproduction holds.

**Cost.** While sockets are renewed, up to 32 more than `sockets` are open for a moment.

**Tests replaced.** `TestASetOfSocketsIsReplacedBeforeTheServerClosesAnyOfThem` demanded that an idle set wear out, which was the bug. Its successor keeps both of its bounds:
no socket is used after four fifths of the keep-alive, and on average none is renewed before half of it.

**Reviewed.** A second engineer traced renewal against a restart, a reset, and a pause of the shim at each step, by reading, and found no gap but the one above.
The replaced test was compared with the old one, and keeps its bounds.
