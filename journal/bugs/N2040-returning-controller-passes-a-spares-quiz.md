# N2040. A controller that returned passed the quiz for a spare's void

**Found** by an independent model's [test](../test-of-voids.md). The fault is older than format 13.

**Showed.** A controller released a dose and lost its reply. A spare called it void, and the first controller was back before the quiz. The dose left twice, with `store` too, in 4 of 236 stories.

**Cause.** A quiz could go on another socket than its void: always over `http`, and otherwise if the void came apart or its connection had been given up.

**Fix.** Over `lines` and `mllp` a void is quizzed only on its own connection, even a retired one. One that came apart is asked for again with the calls.
An HTTP server may close each socket after one answer, so there the void must be repeated after its quizzes.

**What is left.** Over `http`, an address that goes from the spare to the first controller and back between three consecutive questions still passed, until [N2200](N2200-alternating-address-passes-a-void.md).

**Tests.** `shim/quiz_test.go`.
