# B3. Over `rest`, one doubled response answered its socket's later calls

**Found by** an independent model's test of the connectors, on real processes.

**Showed.** A gateway sent one response twice, with 60 orders on 3 sockets. Up to 8 were `dispensed` with no dose, and up to 3 got two, because a call was voided by its predecessor's 429. There was no incident.

**Cause.** [N172](N172-socket-out-of-step.md) was fixed by the call's id in our own envelope. A vendor's response need not have that, so for `rest` the check always said no, and a busy socket stayed one response behind.

**Fix.** Each socket has a history, and takes another call only if it would know a copy of every response that it has had. Otherwise it is replaced within its epoch. [The design](../telling-responses-apart.md) has the options and the numbers.

**Elsewhere.**

- `http` knew only the previous call's reply. A copy that came two calls late was a bad reply to a third call. It now knows the last 256.
- Over `http` a doubled error failed the next order at a formulary. A read-only system's socket is now replaced after an error. Other systems keep theirs: an error decides nothing there, and the reply may still follow a 202.
- `lines` and `mllp` name the call in each answer, and a second ACK under one control id is only ever weighed as proof. By reading, nothing to mend.

**Tests.** `TestNoCopyOfAVendorsResponseAnswersALaterCall` doubles a reply, a void, errors, a reply with `ref = "{call}"` and lookups, one and three calls late. It fails without the fix, as do
`TestNoCopyOfAnErrorFailsAnotherReadOnlyCall` and `TestACopyThatComesSeveralCallsLateCostsNoCallItsReply`. `TestASocketIsUsedAgainJustIfItsResponsesCanBeToldApart` holds honest use.

**Cost.** A handshake after each error, and for each call to a vendor that gives neither our id nor a unique one of its own.

**Not covered.** A second response that is no copy, with another ref and without our id, on a socket that was kept. That takes a gateway that retries, which the guarantees rule out.
