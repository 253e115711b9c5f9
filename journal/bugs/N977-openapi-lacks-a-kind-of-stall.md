# N977. The OpenAPI document lacked a kind of stall

**Found** by `TestAnswersAreAsOpenAPIDescribesThem`, under the race detector on a starved machine.

**Showed.** `/v1/status` listed a stall of the kind `engine`, which its schema did not allow. A generated client would refuse the status just when it is most needed.

**Cause.** The kinds are listed twice, and the schema's list was not kept up.

**Fix.** The schema has all six.

**Test.** `TestOpenAPIListsEveryValueThatAnAnswerMayHave` holds the schema's list against `stall.Kinds`, and fails with `engine` taken out. It found [N1580](N1580-openapi-lacks-two-causes.md).
