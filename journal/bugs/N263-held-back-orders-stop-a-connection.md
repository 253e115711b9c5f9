# N263. 33 held-back orders stopped an HL7 connection in enhanced mode

**Showed** with real processes. The register was down, and one connection sent 33 controlled orders, each of which got CA at once. The next order, which conflicted with none of them,
waited 28 to 30 s for its CA, until the first of those failed.

**Found by** the model that tested N257's fix.

**Cause.** A connection was read no further while 32 of its messages awaited their second ACK. That number suited the longest messages, and ordinary ones take a hundredth of their memory.

**Fix.** The bound is now 32 MiB, about what 32 of the longest could hold before (`maxOwedBytes` in `hl7/door.go`). Each message counts for at least 8 KiB, which bounds the goroutines too,
and the gate still charges them all to the token. With no bound, the gate would close the connection, and orders that have had a CA would lose their second ACK.

**Test.** `TestOrdersThatAreHeldBackStopAConnectionOnlyAtItsShareOfMemory`, whose short messages fail without the fix. In the testing model's script the order then had its CA at once, behind 33 and behind 1,500.

**Cost.** A connection is still held up behind about 3,000 short messages that wait, as docs/integration.md now says. A token that fills the port's budget, with some 10,000 such messages on several connections,
loses a connection and must send again. That took about 300 connections before, and can now take three or four.

**Reviewed.** A second model saw the short messages fail without the fix, and in the first case the CA came at once. With real processes, 1,000 orders waited on one connection while the leader was killed and the register came back:
each got CA and AA, and left once. So did 5,968 on 24 connections, with no kill, while the rest of that flood got CR `overloaded`. With 4 KB messages, 12 of about 7,400 accepted orders got AR `overloaded` as their second ACK. No run filled the port's budget.
There is one more cost. The old limit also paced a sender, so 500 orders for one bin of a cabinet that is not `ordered` were all dispensed, in 57 s.
Now about 80 are, and the rest get CR `overloaded` at the lane's limit and must be sent again, as after a 429 (two runs of each).
