# F9. A refused stream got no answer

**Showed.** `refused-stream-gets-no-answer.py`. An open HTTP/1.1 stream with a bad token got no 401, and was closed after 30 s.

**Cause.** To keep the connection, net/http reads the rest of the body before it writes a status.

**Fix.** That of [F8](F8-dead-connection.md). The header is set before the token or the method is checked.

**Test.** `TestAnHTTP1StreamIsAnsweredWhileItIsOpenAndItsConnectionIsNotUsedAgain` and `TestAnHTTP2StreamLeavesItsConnectionOpen`.

**Cost.** That of F8.

**Reviewed.** A second model read where the header is set, ran no further case, and found nothing.

A third model opened five streams that a real cell must refuse, over HTTP/1.1, and left their bodies open. Each had its answer at once, with `Connection: close`, which a good stream had too.
