# N976. A test of the throttle failed once in twenty runs on a busy machine

**Found** while repeating the package's tests for [N975](N975-a-test-of-the-port-hangs.md).

**Showed.** `TestAClientThatResendsWithoutLimitIsSlowedAndNoOtherIs` said "within the allowance it waited 20ms", in 9 of about 160 runs.

**Cause.** The test spends the whole allowance on refusals, and so assumes that nothing else is charged. An HTTP/2 greeting is free only while the connection has shown no token, and Go's client may send its first request before it acknowledges the server's settings.
That frame then costs 0.5 ms, which is what it costs the server too. The throttle was right.

**Fix.** The client ends its greeting, with one request that has no token, before the count begins. The limits and the counted requests are as they were.

**Test.** The same one: 580 runs under the race detector, with no failure.

**Reviewed** by a second model. It is as strict: the added request is charged to no token, and the test's clock does not move before the count begins.
