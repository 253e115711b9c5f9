# N179. A void was passed on from another request's HTTP response

**Showed.** In tests of the connector, while trying to break [N172](N172-socket-out-of-step.md).

- A call got a 504, and its socket's next request, a question about another call, got a void under the first call's id. That void was passed on. By the shim's code, it is taken if any question
  about that call is out, and the call is then made again, though it may have been performed. Before N172 it was a bad reply.
- A server that ends each response with a line end sent one twice. The socket's next call lost its reply.

**Cause.** N172 passed on whatever named the socket's previous call. It passed over line ends only before the first response that it read for a call.

**Fix.** Such a void is passed over: a question can be asked again. Line ends are passed over before each response.

**Test.** `TestAVoidCountsOnlyInAnswerToItsOwnQuestion`, and one more case of `TestWhatIsLeftOfOneResponseCostsTheSocketsNextCallsNothing`. Both failed without the fix.

**Cost.** None.

**Reviewed.** A second model saw both tests fail without the fix, and played two voids before the late reply, and a void among interim responses and line ends. No void was passed on, and no reply was lost. No test was replaced.
