# N1542. A small REST controller over TLS got one call a second

**Found by** an independent model's test of the clients and connectors.

**Showed.** With no fault. A cabinet served one TLS connection at a time, with `sockets = 1` and `ref = "{call}"`. Of 80 orders at 4 a second, 32 failed. 6b4191c7 does the same, and 3db4aa1d dispenses all.
Orders also failed, with no TLS, at a server that closed a socket 2 s after the shim had ended its side.

**Cause.** Since [B3](B3-doubled-response.md) each such response spends its socket. A renewal opened the new one, handshake included, before it ended the old, which held the only worker.
In the second form the old one's end came too late to prove anything. Either way the renewal timed out, and each call cost a second and an epoch.

**Fix.** The proof needs only that the new socket was *connected* before the old one ended, and the kernel's backlog does that. So the handshake now follows the proof (`connector/renew.go`).
Once an end has come too late, each call's successor is opened ahead, as at high rates, and the response is the proof (`connector/spent.go`). That stops as soon as one is not needed. Neither waits for `upgrade`.

**Not chosen.** To open successors for ten minutes after a late end. One hang would then cost a busy vendor a handshake for each call.

**Cost.** A server that closes late costs one epoch after each start of the shim, and sees up to twice `sockets` connections. If it closes late and has no room for those either, each call still costs an epoch.

**Tests.** `TestASpentSocketIsRenewedAtAServerOverTLSWithOneWorker` and `TestAServerThatIsSlowToCloseASpentSocketCostsOneSet`. On real processes both forms now dispense all 80 orders, the slowest in 0.4 and 1.3 s.
