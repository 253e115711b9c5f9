# B19. A lookup by `{order_id}` took another hospital's dose

**Found by** an independent model's test of vendors' APIs.

**Showed.** Two hospitals each placed an order 1001, and the second's request was lost. Its lookup found the first's dose, so it was `dispensed` and billed with none.

**Cause.** The mapping's check took `{order_id}` for enough, though it is unique only in its hospital.

**Fix.** Such a lookup must also send or compare `{hospital}`, or compare `{call}`. A header counts. An instance that lists one hospital is spared, unless another shares its address.
So the check is made for each instance, and not once for a file.

**Elsewhere.** Two leads of the same kind were true, and are refused too: two calls to one system with the same lookup by the task's id, and a lookup that is the call itself where the call is a GET that changes something.

**Tests.** `TestALookupMustNotFindAnotherHospitalsCall` and `TestALookupMustNeitherFindItsTasksOtherCallNorPerformItsOwn` fail without the fix.

**Cost.** A new refusal. A lookup by `{order_id}` still rests on senders that never use an id again after its retention, which the manual now says.
