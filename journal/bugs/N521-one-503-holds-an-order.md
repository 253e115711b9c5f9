# N521. One 503 from the formulary held its order for 30 s

**Cause.** The shim reported nothing of an exchange that ended with no reply, so the cell waited for one until the deadline.

**Fix.** The shim reports it, and the engine gives up a read-only call at once, or repeats it. See [the abilities](../rest.md#an-exchange-that-ends-with-no-reply).

**Test.** `TestAReadOnlyCallWithNoReplyFailsItsTaskAtOnce`, and `TestAnOutageBehindAProxyHoldsTasksBackRatherThanFailThemAll` for its limit.
