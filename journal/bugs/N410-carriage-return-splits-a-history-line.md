# N410. A carriage return in an answer split its line of the history

**Showed.** By reading. An answer may have a CR as space between its tokens, as from a proxy that indents with CRLF. The player took out only LF, and
the history's reader ends a line at either. So `load` could not report on that run, and `audit` refused its history.

**Fix.** The player takes out both.

**Test.** `TestTheHistoryHasEveryAttemptAsItWasSent`, whose answers now have a CRLF as well as an LF.
