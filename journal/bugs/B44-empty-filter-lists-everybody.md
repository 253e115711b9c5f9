# B44. `?patient=` listed every patient's orders

**Found by** an independent model's test of records and lists.

**Showed.** A client whose variable was unset got the whole hospital's orders as one patient's.

**Cause.** An empty value was taken for an absent parameter.

**Fix.** An empty `patient`, `state` or `limit` gets 400. An empty `after` is still the first page, since loops begin so and no wrong row follows.

**Weighed, or tried and dropped.** Refusing every empty parameter would break the last release's Go client and commands, which send `system=` to `/v1/doubts` and `patient=` to `/v1/trail` to mean all.

**Cost.** A client that sent empty filters must leave them out.

**Test.** `TestAListsFilterMayNotBeEmpty`.
