# N470. Idle HTTP/2 connections got every order of their token refused

**Showed.** One token held 4,800 idle HTTP/2 connections at a replica. Each of its orders there got 429 `token_full`, with nothing in flight, for as long as they stayed open.

**Cause.** The gate refuses a token's work once that holds more than is free. It took work to be all but 40 KiB a connection. So the 24 KiB that HTTP/2 adds counted as work,
and so did whatever a connection had received since its last request. No refusal frees either.

**Fix.** The gate keeps each token's idle bytes apart from its work. Only work gets work refused. Idle bytes still fill the port, and then cost the token its least recently used connection.

**Test.** `TestIdleConnectionsAreEvictedAndDoNotGetTheirTokenRefused`.
