# N146. A stranger's false JWTs took the processor unpaid

**Showed.** In another case of [A3](A3-unpaid-http2-requests.md) and [S6](S6-nested-brackets.md), at a real cell that has an issuer. Sixty HTTP/2 connections with no good token kept sending one JWT of 2.7 KB, whose header was nested
brackets. On a busy machine the replica refused 483 a second, and spent 1.3 cores on them. Its throttle allows 0.6.

**Cause.** Such a token takes about a microsecond for each byte to parse, and a refusal was not charged. A stranger's bytes are paced, but HTTP/2 sends a header that it has sent before in one byte.

**Fix.** A token that is not accepted is charged to its connection by its length. The same flood was then held to 247 a second and 0.7 cores, and to 274 a second on connections that had first shown a good token.

**Test.** `TestALongFalseTokenIsChargedToItsConnection`.

**Cost.** A sender that keeps sending a JWT which gets 401 or 503 is read more slowly: with one of 1 KB, about 100 requests a second for each core, up to six.

**Reviewed.** A second model ran the test, and read the charge against the cap on a connection's debt. A stranger has 8 streams, and HTTP/2 remembers 4 KB of headers, which together come to about that cap. A longer token is paced by its bytes.
A connection that has shown a good token may open more streams at once, and a burst of those is charged only up to the cap, as any refusals are. That was not measured.

A third model sent a real cell an expired JWT of 11 KB 150 times on one connection. Each got 401, and an order with a good JWT on that connection then got 200 in 0.4 s. The flood was not played again.
A good JWT of that length was refused at the HL7 door: [N175](N175-long-token-is-too-long.md).
