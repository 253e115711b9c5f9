# N1343. A late copy of a formulary's response answered for another drug

**Found by** an independent model's test of the clients and connectors.

**Showed.** A gateway brought a copy 600 reads later. It named its own call, and was still taken, so 50 units of a drug whose limit is 2 were dispensed.

**Cause.** A read's response that named a forgotten call was taken for a cache's, even if each URL had the call's id.

**Fix.** No cache can answer a URL with `{call}`, so there another call's id is always a doubt.

**Cost.** None that is new: a cache that ignores that part of the URL already got doubts. Without `{call}` in the URL, an old copy and a cache still look alike, which is part of [N1103](N1103-response-crosses-to-another-socket.md).

**Test.** `TestNoCacheAnswersAReadWhoseURLHasItsCall`.
