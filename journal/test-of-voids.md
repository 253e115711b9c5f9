# A test of the proof of a void

An independent model's test of [the rule](proof-of-a-void.md), on real processes, with controllers that were written from the contract alone.
The bar: no call is performed twice, in any log. And with `store`, or after a first answered call, a restart needs nobody.

## What was run

| Run | What it did | Result |
| --- | --- | --- |
| 236 stories at once, each at its own instance | No ability, `settle` or `store`, `ordered` or not; `lines`, `mllp`, `http`, one connection, or 2 s to settle. A first or later call is lost before or after it is performed. Then a restart, a spare, a copy or a return, at the challenge or after the void. | Doses left twice: [N2040](bugs/N2040-returning-controller-passes-a-spares-quiz.md). None since the fix. |
| The same, with the shim killed, paused, or replaced by its standby | All three were run after the fixes. | None was doubled. |
| An address that moves while the first controller keeps its sockets | 40 stories. | [N2041](bugs/N2041-renewed-socket-leads-to-a-spare.md). They were [run again](test-of-shown-sockets.md) after its fix. |
| A server that ends each connection after one or two answers | Against ecc3a521 too. | [N2042](bugs/N2042-challenge-spends-the-only-exchange.md). |
| 96 stories through the stop from ecc3a521, with 92 calls in doubt | Half of the systems gained `store` in the stop. | Nothing was doubled after it. Each restart after an answered call cleared. |
| Two cells, a standby and 50 orders a second for a minute | Shims and replicas were killed and paused, 8% of calls or replies were lost, and databases were restarted, swapped and copied. | Of 3,097 orders none was doubled, and each final record agreed with the logs. |
| The same, with restarts only | Systems with `settle` or `store`. | All 3,285 orders were dispensed once, with nobody's help. |
| A restore with 32 calls in doubt and no shim's disk | Half of the controllers were swapped, and a quarter close each socket. | Each log got its mark, and no dose left again. |
| A stand-in's name | 14 ways to restart, restore, copy or empty it, and `try`. | [N2043](bugs/N2043-standin-keeps-its-name-with-another-log.md). |
| `store:` lines in the logs | `reconcile` and `audit`. | `audit` called one with a reply malformed. It now skips it. |

`rest` was not tried, since it can have no `settle`.

## Seen, and left

- A `chown` or `chmod` of a stand-in's folder renames it, since the name is made from a time of change. That can only ask for a person.
- A stand-in takes a `store:` id with five or more parts for a call's, since a cell may be named `store`. No shim sends one.
- A doubt of format 12 that was in N1101's state keeps its quizzes. That format does not say which epoch answered a call, so only a person for every doubt would be safe.
- Over `mllp` an AE to a challenge is asked again, as a 503 is. Only a system whose `settle` never works gets no calls.
- A controller that serves one connection can't have a standby shim, whose idle connection may be the one.

## The tests that were replaced

Each row of the builder's table checks the new bound, and is otherwise as strict. The simulator's spares come at more times than before.
Two checks were changed after failing seeds, and both were wrong before. For 208002818798207, a spare with an empty predecessor's log was not seen as one.
For 224022790224750, a void with no proof was held against a person. That check now also fails a void that passed its quizzes and is not proven.
The engine's `quiz_test.go` is gone and is not in that table: it tested only library 0.
`TestASparesOwnRepliesNeverVouchForIt` now fails the challenge first, as a spare would.

The fix of N2040 changed three of the shim's tests. Two gained the repeated void. `TestAVoidThatCameApartIsQuizzedApart` pinned the fault,
and `TestAVoidThatCameApartIsAskedForAgainWithTheCalls` has its story with both endings.
