# N944. Over `http`, a late second release was thrown away

**Found by** an independent model's test of the clients and connectors.

**Showed.** A cabinet performed a call twice, and its second response came after one more call had been answered on that socket. There was no incident, and the patient got 12 units against a limit of 8.

**Cause.** A socket knew only its previous call. A reply to any other was a bad reply to the present one, and its body was dropped.

**Fix.** With [B3](B3-doubled-response.md), a socket knows its last 256 calls. To pass on a reply that names any call at all was weighed: a server that garbles an id would then hold its socket, and get no bad reply.

**Test.** `TestACopyThatComesSeveralCallsLateCostsNoCallItsReply` fails without the fix.

**Cost.** Up to 4 KB for each socket.
