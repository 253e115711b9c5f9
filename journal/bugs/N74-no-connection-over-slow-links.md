# N74. No connection could be made over a link whose round trip took 2 s

**Showed** on review of [O4](O4-slow-links.md), whose test plays such links only in the simulator. With real sockets, both ends gave the handshake up.

**Cause.** An attempt had 2 s, so that one which was lost in a cut would soon be made again.

**Fix.** It has 6 s, and another starts beside it every 2 s (`Dial` in `internal/node/transport/connect.go`). A connection that is silent for 3 s is still closed, so that
is now the longest round trip over which a new one lasts. To lengthen that would slow the recovery from every cut.

**Test.** `TestAConnectionIsMadeOverASlowLinkAndAfterAnAttemptThatWasLost`. Real replicas that were restarted behind relays with 0.9 s of delay each way
were ready in 16 s, and without the fix were not ready in 70.

**Cost.** A stranger may stay at a node's port for 6 s, and not 2, unless its place is needed. A snapshot for a peer that is cut off fails 4 s later.

**Reviewed.** A second model had 2,500 strangers hold a node's port and come back as they were closed, first silent and then with half a greeting. Some 33,000 came in
each 8 s, and all 44 honest connections were made, the slowest in 0.6 s. Strangers are bounded in number and bytes, and not by their stay. But a third as many a second now fill the port.
