# N1103. A gateway brought a doubled response on another socket

**Found by** an independent model's test of the connectors.

**Showed.** A vendor behind nginx, with `keepalive` upstream, sent one response twice. The next order was `dispensed` with no dose, and another `out_of_stock` with one. Each wrong body named the other call.

**Cause.** [B3](B3-doubled-response.md)'s fix kept its marks for each socket. A gateway shares its upstream connections, so the copy came on a socket that had no such mark.

**Fix.** `connector/crossed.go` judges each response for the whole instance. One makes no reply and no void if it names another call where the vendor's responses name their own, or repeats to the byte the body of another call whose ref was trusted. It needs no raise.

**Traps.** A lookup may name an earlier attempt. A cached read names the call that filled the cache, so a GET's is refused only if that call lately read another URL.
A ref alone is not enough, since a bin's line number recurs in plain use with another count.

**The first fix was too wide.** It counted another call's id anywhere in the body, and we took the doubts for a small cost. A model that tested it showed that they come in plain use: a 429 that names the call
which holds its station, and a ledger whose every line names the one before. So the place now decides. It is learnt with no key, since a response comes before its copy.
The same model had a vendor give each empty bin the id 0, and the second was a doubt. Zeros alone now count as no ref. Any other such placeholder still costs one doubt for each start of the shim.

**Cost.** A vendor that numbers each facility's bills from 1, and says nothing else, can cost one doubt for each start of the shim.
A crossed response with no id and no ref that was seen before can't be told by anybody but the gateway.

**Test.** `TestAResponseThatWasAnotherCallsMakesNoReplyOnAnySocket`.

**The proof was thrown away.** After a crossed void, the voided call's own response comes to a later call. That was rightly a doubt, but nobody heard that the voided call had been performed.
The connector now keeps the latest voided calls, and reports such a response as their reply, which raises the incident and charts the dose. It does so for no other call, since a lookup's response could pass for a performance.
`TestACrossedResponseProvesThatAVoidedCallWasPerformed` shows it. See also [N1342](N1342-copy-names-the-call-that-it-voids.md), [N1343](N1343-old-copy-passes-for-a-cache.md) and [N1345](N1345-mention-passes-for-a-copy.md).

**Still open, with no fix.** A copy of a bare 429 on another socket voids a call that was performed. `testdata/known-bugs/calls/crossed_response_with_no_mark_test.go` shows it.
A vendor that refuses two calls alike sends the shim the very same bytes on the same sockets, and the second must then be voided. No header helps, since `Connection: close` ends only the hop to the gateway.
To void nothing on a bare status would leave each rate limit of a gateway to a person.

**Closed** by [a rule](../a-response-names-its-call.md): the mapping says where each response names its call, or attests that nothing is shared. The code above is gone. `TestNoDoubledResponseAnswersACallOnAnotherSocket` holds it.
