# N1584. The renewal of a token with no stated life put calls in doubt

**Found by** an independent model's test of the clients and connectors.

**Showed.** A provider gave no `expires_in`, ended a client's token when it gave the next, and took 0.2 s to answer. At the minute a call left with the old token, got 401 and stayed in doubt. 3db4aa1d kept its first token, and served all 1,625 orders.

**Cause.** The fix of [B85](B85-token-with-no-life-left.md) renews such a token each minute, and calls went on with the old one meanwhile.

**Fix.** Calls are held back from 50 ms before that fetch until it ends. They go on with the old token after half a second, or half of their own time, and are not held while the provider fails.

**Not chosen.** Never to renew such a token. Its unstated end then puts calls in doubt with every provider.
To hold calls at every renewal. A token with a stated life has always been renewed beside the calls, so that they don't wait for the provider.

**Cost.** With such a provider, calls wait once a minute for a fetch and 50 ms.
A call can still meet an ended token if its provider is slower than the wait, if it takes over 50 ms to be checked, or if `expires_in` is given. The manual says to list 401 under `not_performed` then.

**Test.** `TestCallsWaitBrieflyWhileATokenOfUnstatedLifeIsReplaced`. On real processes the first case now dispenses all 1,625.
