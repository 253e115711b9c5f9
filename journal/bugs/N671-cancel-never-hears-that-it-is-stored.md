# N671. A brief `Cancel` never heard that its cancellation was stored

**Showed** on a real cell with its cabinet paused: `unidose cancel --patience 3s` said "context deadline exceeded", and not that the dose might be leaving.

**Cause.** A replica holds back a 202 for 10 s, in the hope of a final answer. So with a shorter context the Go client could never return `ErrUnsettled`. Its test's server answered at once.

**Fix.** The first request asks for no wait, and the later ones wait.

**Test.** `TestACancelThatEndsBeforeTheReplicasWaitStillHearsThatItIsStored`.
