# B75. Strangers kept out a client with a long first request

**Found by** an independent model's test of the JSON door.

**Showed.** Beside 1,000 connections that fetched `/openapi.yaml`, an HTTP/1.1 order with a JWT of 11 kB got no answer in three tries of 15 s.

**Cause.** Beyond 8 KiB, each of a newcomer's reads queued behind every stranger. Only HTTP/2 was allowed more, and not enough for the longest JWT.

**Fix.** No connection's first 64 KiB are paced, at any port. That allowance is no longer spent on answers, so it buys a stranger no downloads.

**Cost.** Each new connection can have 64 KiB parsed at once.

**At the HL7 door.** A first message may have 256 KiB, and its token was looked at only once it was whole. So the rest of a long one still queued. The door now checks the token after the first 24 KiB.
A larger allowance would have let each stranger have four times as much parsed, and left the sender to be evicted as one.

**Test.** `TestALongFirstRequestDoesNotQueueBehindStrangers` and `TestALongFirstMessageShowsItsTokenBeforeItHasAllArrived`.
