# N740. Jitter kept an overload going, with the engine idle

**Showed** on five real machines, where a fifth of the orders got 429 while cores were idle.

**Cause.** In an overload any commit over 40 ms halved the window, and ordinary commits took that long there.

**Fix.** One late commit counts only if the engine's backlog explains it. [Overload](../overload.md#a-window-that-jitter-does-not-shrink) has the options.

**Test.** `TestJitterDoesNotKeepAnOverloadedCellIdle`. Without the fix it serves 4,599 a second, where it demands 7,000.
