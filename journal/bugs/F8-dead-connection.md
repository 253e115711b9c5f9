# F8. An HTTP/1.1 connection got 503 for ever after a stream

**Showed.** `connection-is-dead-after-a-stream.py`. The 223rd stream on one connection got no line, and every later request there got 503.

**Cause.** A stream ends its last read with a deadline in the past. If net/http's background read met that, it cancelled the connection's context for good.

**Fix.** Over HTTP/1.1, every answer of `/v1/stream` says `Connection: close`.

**Test.** `TestAnHTTP1StreamIsAnsweredWhileItIsOpenAndItsConnectionIsNotUsedAgain` and `TestAnHTTP2StreamLeavesItsConnectionOpen`.

**Cost.** Each HTTP/1.1 stream needs a new connection.

**Reviewed.** A second model read where the header is set, ran no further case, and found nothing.
