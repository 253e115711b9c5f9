# N961. An HL7 sender's own ACK was put down as a refused order

**Found** by an independent model's test of the clients and connectors.

**Showed.** Five dispensed orders left five refusals with 401 in the trail and the metrics. A sender in enhanced mode would have kept an alert firing.

**Cause.** Such an ACK has no token. The door looked at a message's type only after it had authenticated it.

**Fix.** It looks first. That holds only once the connection has shown a good token.

**Cost.** None.

**Test.** `TestASendersOwnACKIsNoRefusal`.
