# B193. `forward` keeps a dead HTTP/2 connection

**Fixed.** An independent test of a0470668 found it, behind a firewall that forgets connections.

**Cause.** net/http turns HTTP/2 on where it has no TLS settings, and a request's timeout then ends only its stream.

**Fix.** `forward` speaks HTTP/1.1, as it already did with `--to-ca`. It sends one event at a time, so streams gain nothing, and a timeout closes the connection. Pings were written first, but need timers and a slow test.

**Test.** `TestARequestThatTimesOutTakesItsConnectionWithIt`.
