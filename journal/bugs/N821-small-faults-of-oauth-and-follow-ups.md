# N821. Small faults of OAuth and of follow-ups

**Found by** independent models' tests of the connectors and of vendors' APIs, as leads or things seen once. Each was true.

| Fault | Fix | Test that fails without it |
| --- | --- | --- |
| A redelivery went on after `client_id` had changed. A vendor that keeps each client's keys apart would perform it again. | The id is part of the mapping's wording. | `TestOnlyWhatIsSentIsPartOfTheWording` |
| The `Retry-After` of a lookup or a redelivery was dropped: 8 came in 13 s, against 20. | The connector holds that call's follow-ups back. The cell hears only their replies, and a new report would have needed a version. | `TestAFollowUpsRetryAfterHoldsBackOnlyThatCallsNext` |
| A `token_type` of "BearerToken" was sent as the scheme. | It is sent as `Bearer`. | Each in `tokens_test.go` |
| A provider that wants the secret in the body got a failed login before each token. | The way that worked is remembered. | `TestAProviderThatWantsTheSecretInTheBodyRefusesOnlyOneLogin` |

**Cost.** With OAuth, a call that is in doubt as its shim is upgraded is not redelivered, and waits for a lookup or a person. A redelivery that was held back still counts in `doubts`.
