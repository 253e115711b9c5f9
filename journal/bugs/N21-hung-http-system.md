# N21. The shim still hung up on a hung HTTP system

**Showed.** In a test of [A5](A5-shim-hangs-up.md)'s fix with connections that wear, 63 replies of 1,162 were heard after a hang of an hour.

**Cause.** Only the current connection could be found silent. Over HTTP an overdue call wears its connection a moment before that, so none counted, and no probe was spaced out.

**Fix.** A connection that has been replaced goes silent too, unless the system has replied on another since its calls left (`shim/held.go`).

**Test.** `TestEveryReplyIsHeardAfterAnHourOfConnectionsThatWoreBeforeTheyWentSilent`.

**Cost.** That of A5, now over HTTP too.

**Reviewed.** A second model read the fix against replies on another connection, and a connection that ends, and found nothing. No case was run.
