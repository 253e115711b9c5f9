# N949. The Go client returned a Problem, and the dose then left

**Found by** an independent model's test of the clients and connectors.

**Showed.** A link held the first attempt. The second got 422, since no cabinet served the hospital, and `Place` returned that. `systems --apply` followed, the first attempt arrived, and the dose left. `Override` did the same with the 409 of an order that was still pending.

**Cause.** After an attempt whose fate was open, the client distrusted a list of refusals: 401, 403 and [`too_early`](N173-too-early-though-dispensed.md). Instances and overrides brought refusals that can end, and nobody added them.

**Fix.** The list is turned round. After such an attempt only a 422 with no `cause` is a Problem. An override's 404 and 409 can end, and a 400 or 413 may come from one proxy, one build, or a body that was cut short. The door gives a cause to two more 422s: `unserved`, and `too_old`, which a wider window ends.

**Weighed.** To distrust every refusal is simpler still. But a taken id is the one that senders must act on, and any 429 before it would hide it.

**Cost.** A bad request that meets a fault first needs one more call to get its Problem. A replica of the last release gives neither new cause. A Problem still speaks only for its own call, so a sender that gives an order up after an unknown fate must cancel it.

**Test.** `TestARefusalThatMayEndIsAProblemOnlyIfNoAttemptIsStillOnItsWay` and `TestARefusalThatAnOperatorCanEndHasACause`.
