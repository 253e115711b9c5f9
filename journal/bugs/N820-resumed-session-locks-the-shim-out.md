# N820. Resumed TLS sessions locked the shim out

**Found by** an independent model's test of the fix of [B3](B3-doubled-response.md), which had caused it. No release had it.

**Showed.** A cabinet on OpenSSL asked for a client certificate, and 40 of 40 orders failed. The build before dispensed them all.

**Cause.** To make new sockets cheaper, the shim had begun to resume sessions. OpenSSL with no session id context gives tickets, and then ends each handshake that offers one. We had assumed that a server falls back to a full handshake.

**Fix.** No session is resumed. To dial again without the ticket was weighed, but a resumed handshake still needs its key exchange, and so saved too little for another mechanism.

**Test.** `TestEachNewSocketPresentsTheLatestGoodCertificateAndOpensOnlyIfThatIsTaken` now fails if a session is resumed.

**Cost.** Each new socket has a full handshake, as it always had.
