# N1580. The OpenAPI document lacked two causes of a refusal

**Found** by a search for the mistake of [N977](N977-openapi-lacks-a-kind-of-stall.md) in the document's other lists.

**Showed.** An order that is too old, or whose hospital has no instance, gets 422 with the `cause` `too_old` or `unserved`. The schema described both, and its `enum` allowed neither.
So a generated client could not read that refusal. A record's `state` also lacked `unexplained`, which a list takes as a filter. No order was seen to end so.

**Cause.** The values are listed twice, and the test of real answers meets only some.

**Fix.** The schema has all three. It costs nothing.

**Test.** `TestOpenAPIListsEveryValueThatAnAnswerMayHave`.
