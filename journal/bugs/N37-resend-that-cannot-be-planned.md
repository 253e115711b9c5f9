# N37. The resend of a request that a new build can't plan was told that nothing was admitted

**Showed** in the review of [A1](A1-record-that-cannot-be-planned.md). The task had been done, and its resend got 400, so its sender might have used a new id.

**Cause** The engine planned a request before it looked up its id.

**Fix** It refuses such a request as malformed only if the id is free. The same request gets its record, and any other gets 422.

**Test** `TestTheResendOfSuchARequestIsStillKnown`.

**Cost** None.

**Reviewed.** A second model tried a build whose `Check` refuses the resend, and found [N59](N59-stricter-check-refuses-a-resend.md).
