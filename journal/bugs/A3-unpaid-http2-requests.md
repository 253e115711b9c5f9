# A3. A stranger stopped the cell with HTTP/2 requests that nobody paid for

**Showed.** `flood-that-nobody-pays-for.py`. With no token, 100 connections to each replica sent requests with a `connection` header. At most 11 of 30 honest orders were dispensed within 5 s.

**Cause.** The HTTP/2 library answers those with 400 by itself, and only our handlers paced or charged a request. net/http answered `OPTIONS *` by itself too, in both versions of HTTP.

**Fix.** Each stream that closes is set against a request that reached a handler of ours, and is charged if there is none. That was preferred to a charge on opening and a refund, under which an honest burst would have waited to pay. `OPTIONS *` now goes to our handlers.

**Test.** `TestRequestsThatTheHTTP2LibraryRefusesByItselfAreChargedAndOthersAreNot` and `TestARequestForTheServersOptionsPassesTheGateLikeAnyOther`.

**Cost.** `OPTIONS *` gets 400, where it got 200.

**Reviewed.** A second model read the count of handled streams for a way to save up credit, and for other requests that the library answers by
itself, and found nothing.
