# B75. Strangers kept out a client with a long first request

**Found by** an independent model's test of the JSON door.

**Showed.** Beside 1,000 connections that fetched `/openapi.yaml`, an HTTP/1.1 order with a JWT of 11 kB got no answer in three tries of 15 s.

**Cause.** Beyond 8 KiB, each of a newcomer's reads queued behind every stranger. Only HTTP/2 was allowed more, and not enough for the longest JWT.

**Fix.** No connection's first 64 KiB are paced, at any port. That allowance is no longer spent on answers, so it buys a stranger no downloads.

**Cost.** Each new connection can have 64 KiB parsed at once. An HL7 sender with no certificate whose first message is longer still queues for the rest.

**Test.** `TestALongFirstRequestDoesNotQueueBehindStrangers`.
