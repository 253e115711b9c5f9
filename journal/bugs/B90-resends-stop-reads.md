# B90. Resends under a new token got other hospitals' reads 503

**Found by** an independent model's test of the JSON door.

**Showed.** A sender changed its token and resent 40,000 orders. With syncs of 40 ms, another hospital's reads got 503 after 5 s.

**Cause.** Each such resend is a read, and was added to the trail's one queue with no bound. Every other read waited for that queue.

**Fix.** Tokens now [take turns at the trail](B49-reads-left-the-trail.md). A stream's one writer must not wait, so the resends that it collects together wait on one goroutine, and are then collected again.

**Cost.** Such resends are answered at 1,024 a commit.

**Test.** `TestAnotherTokensResendIsShownOnlyOnceItIsInTheTrailAndHoldsUpNoOtherLine` and `TestAReaderWhoFillsTheTrailWaitsAlone`.
