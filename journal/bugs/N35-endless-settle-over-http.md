# N35. Over HTTP, a question that never ended could take every set's only socket

**Showed.** From reading [C14](C14-endless-line.md)'s fix, which left HTTP out. Each new epoch asks first about the calls in doubt. If as many of those hang as there are sockets, no other call is made.

**Cause.** Over HTTP no question was asked apart.

**Fix.** A suspect question that an old connection still owes an answer to gets a socket of its own (`shim/apart.go`).

**Test.** `TestOverHTTPAQuestionThatStillHoldsAnOldSocketIsAskedApart` and `TestAQuestionAskedApartOverHTTPOpensOneSocket`.

**Cost.** Up to 16 more sockets, while questions hang.

**Reviewed.** A second model read the fix, with the bound on sockets and the limit on files, and found nothing. No case was run.
