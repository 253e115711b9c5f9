# B4. A blank spare at the same address voided a released dose

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** A cabinet's controller released a dose and died before it replied. A spare with an empty database took its address, and called the call void. The dose left again, with no incident.

**Cause.** The quiz was put only if the address had changed.

**Fix.** From library 1, each question carries its quizzes, and the shim holds a void back until its author has passed them. See [the design](../whose-void.md), which also has what failed and the costs.

**Elsewhere.** Questions that go apart, HTTP sockets and an application's own functions all pass through the same code in the shim's core. A spare's log could void the doubt too: [N840](N840-spares-log-passes-for-whole.md).
A redelivery under an idempotency key is not quizzed. It rests on the operator's word that the address keeps its keys.

**Tests.** `TestASpareAtTheSameAddressReleasesNoDoseAgain` and `TestAControllerThatRestartsInPlaceNeedsNobody` in the simulator, `quiz_test.go` in the shim, and `recipient_test.go` in the engine.
In some of the simulator's runs, a spare now takes the place of a controller that crashes.
