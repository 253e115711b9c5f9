# N955. Under TLS 1.3, a refused client certificate put every order in doubt

**Found by** an independent model's test of the clients and connectors.

**Showed.** The shim's certificate had expired. In 8 s, 40 of 40 orders went into doubt, and the cabinet had read none of their calls.

**Cause.** The client's handshake ends a round trip before the server's refusal. The shim wrote calls in that time, five connections a second.

**Fix.** It presents no certificate that has expired, which also covers nginx, where the refusal is a 400 to each call. For any other refusal, a socket whose certificate was asked for is read for as long as connecting took, and 0.1 s more.
A set of sockets waits only until one has been taken. To wait for a ticket was weighed, but a server need send none.

**Test.** `TestEachNewSocketPresentsTheLatestGoodCertificateAndOpensOnlyIfThatIsTaken` fails without either part.

**Cost.** That wait for each new connection, a question's own among them. A server that took an expired certificate now gets none. A refusal that comes later than the wait can still put calls in doubt.
