# B91. One token's idle connections got another's orders 429

**Found by** an independent model's test of the JSON door.

**Showed.** Beside 10,000 leaked connections, up to 813 of another hospital's 1,500 orders got `token_full`.

**Cause.** Other tokens' idle connections counted as taken, so everybody was held to the least share, 16 MiB.

**Fix.** The gate counts the bytes of connections that have no work at all, and takes other tokens' for free. It closes those first, unless one token holds three quarters of the port.

**Weighed, or tried and dropped.** The existing count of idle bytes includes the sockets of waiting HTTP/1.1 orders, which would then have been closed. A first try evicted a token as soon as it was past its half, so it lost its connection where it should have got 429.

**Cost.** An idle connection may be closed sooner.

**Test.** `TestOthersIdleConnectionsGiveWayToATokensWork`.
