# N950. With a token that ended in a newline, the Go client tried for ever

**Found by** an independent model's test of the clients and connectors.

**Showed.** Given the whole of the file `token`, `Place` made 130 attempts in 20 s, sent none, and ended only with its context.

**Cause.** net/http refuses a header with a control character, and the client took that for a replica's failure.

**Fix.** `New` trims the token. That alone left the same hang for a file of two lines or in UTF-16, so `New` also refuses a control character inside it.

**Cost.** None.

**Test.** `TestATokenIsTakenAsAFileHoldsItOrElseRefusedAtOnce`.
