# N172. One doubled HTTP response put its socket's next calls in doubt

**Showed** with real processes, and a gateway that misbehaved once for each of six orders, in front of a cabinet with no `settle`. It sent a response twice, a reply after a 202 or after
another call's, or a line end beyond the body's length. Four of 156 other orders, which conflicted with none of those, were left in doubt for a person. No dose was released twice.

**Cause.** Whatever came next on a socket was taken for the answer to the call that had just been written. A busy socket then stayed one response behind: each call got the reply of the one before,
and both were thrown away. It ended only when the socket fell idle.

**Fix.** A reply to the socket's previous call is passed on as that call's, just as over `lines`, and the socket is read on (`readAnswer`, in `connector/http.go`). Line ends before a response are passed over.

**Test.** `TestWhatIsLeftOfOneResponseCostsTheSocketsNextCallsNothing`, whose four cases failed without the fix. The same run of real processes then left none of the other orders in doubt.

**Cost.** A server that gives the previous call's reply in place of this one's now holds that socket, as a call that hangs does. If it only echoes the previous call's id, its reply is weighed as that call's,
just as over `lines`: as the answer if there was none, and else as a sign of a second performance. An error that is sent twice names no call, so it can still cost the next call its reply.

**Reviewed.** A second model saw the four cases fail without the fix, and found [N179](N179-void-out-of-place.md). An endless run of repeats ends its socket at the bound of one response,
and is a bad reply to the waiting call alone (`TestAnEndlessRunOfRepeatsEndsItsSocket`). By reading: a reply only ever goes to the call that it names, a copy with the same bytes raises no incident, and a socket
that is left waiting wears its set after `timing.call`. A question on its own call's socket may take a copy of that call's reply, and its own answer is then passed on with the next call. No test was replaced.
