# N2. A panic in an HTTP handler left no trace

**Showed.** By reading. The client lost its connection and sent again, and no check of the logs could see the bug behind it.

**Cause.** net/http reports a panic only to its error log, which we discard so that strangers can't fill it.

**Fix.** The server logs the stack of a handler's panic, without its value, which may hold a request.

**Test.** `TestAHandlersPanicIsLoggedWithoutItsValueAndGetsNoAnswer`.

**Cost.** None.

**Reviewed.** A second model read the fix, and found nothing: the client gets no answer, and the value is not logged. No case was run.
