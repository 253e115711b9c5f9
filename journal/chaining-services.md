# Chaining services

**Problem.** Aegean is mainly about calls between replicated services, and we had none. Over `rest`, one dead replica of the callee left 93 of 160 payments made.
An adapter in Go made all 160, but took its addresses from the environment, and called void whatever the callee did not know.

**Decision.** A call is a task at the callee, under a hash of the caller's deployment id and the call's id. Two deployments give their calls the same ids, so the call's alone would not do.
The callee's own rule against duplicates then does the work of Aegean's shim at each of its replicas. `internal/node/callee` is that adapter, on `onceclient`.

## Settling

A shim asks about any call after 300 ms of silence, and a payment takes about 380 ms. The first adapter cancelled and then read, which would stop healthy tasks and repeat their lookups.
So the shim reads first, waits for a task that is there, and cancels only an id that is unknown.

A task that failed as `cancelled` is no void on the call's own exchange. A restored callee can take the cancellation of a task that it has forgotten, and then fail the resend.

## A callee that has forgotten

An unknown id may have expired, or have been lost in a restore.

| Option | Why not |
| --- | --- |
| A `store` name that changes at each restore | It needs every cell's word, so one dead cell stops all calls. It misses expiry. |
| The usual quizzes of answered calls | A first call has none, a backup may have them, and after an idle week they have expired though the call has not. |
| A date in each question | It must pass through every way that a shim asks. |

What was kept is one more quiz, `store:since:TENANT:MS`, with the time at which the call was bound. It takes the place of the answered calls, and `store` is the deployment's id.
Quizzes follow the void, and the callee's bound only matters if it has risen, so a late answer errs towards doubt. That bound is the tenant's own, and moves with it.
With the quiz made to pass always, both tests of forgetting in `e2e/chain_test.go` fail.

## The wait that a link adds

Purchases through `examples/checkout` ran beside direct payments, at 100 a second each, for 8 s. The warehouse took 20 ms, which the last column leaves out.
Both cells were on one machine of 32 cores. These are the two runs of six in which its host took no time from it. In the others the first row added 32 to 101 ms.

| Each call of `payments` | Direct, p50 and p99 | Chained | Added at the median |
| --- | --- | --- | --- |
| 20 ms | 71 and 76 ms | 100 and 106 ms | 9 ms |
| | 74 and 81 ms | 106 and 116 ms | 12 ms |
| 20 to 200 ms | 376 and 563 ms | 406 and 584 ms | 10 ms |
| | 375 and 550 ms | 408 and 585 ms | 13 ms |
| 1.2 s, at 20 a second | 2,794 and 3,593 ms | 3,637 and 5,429 ms | 823 ms |
| | 2,706 and 3,586 ms | 3,672 and 5,427 ms | 946 ms |

So a link adds 9 to 13 ms, which includes the caller's whole turn with its warehouse. The last rows are a callee that is as slow as the default `timing.call`. Their cause was not traced. No payment ran twice in any run.

## Left open

- A callee has no action log, so a restored caller needs its operator's word: [N2910](bugs/N2910-restored-caller-has-no-log.md).
- A shim with an empty folder knows only the named address. The list could be kept in the cell, but nothing else of a system is learnt there.
- To cancel the caller's task does not cancel the callee's.
