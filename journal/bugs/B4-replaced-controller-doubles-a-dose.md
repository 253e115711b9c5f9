# B4. A blank spare at the same address voided a released dose

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** A cabinet's controller released a dose and died before it replied. A spare with an empty database took its address, and called the call void. The dose left again, with no incident.

**Cause.** The quiz was put only if the address had changed.

**Fix.** From library 1, each question carries its quizzes, and the shim holds a void back until its author has passed them. See [the design](../whose-void.md), which also has what failed and the costs.

**Elsewhere.** Questions that go apart, HTTP sockets and an application's own functions all pass through the same code in the shim's core. A spare's log could void the doubt too: [N840](N840-spares-log-passes-for-whole.md).
A redelivery under an idempotency key is not quizzed. It rests on the operator's word that the address keeps its keys.

**Tests.** `TestASpareAtTheSameAddressReleasesNoDoseAgain` and `TestAControllerThatRestartsInPlaceNeedsNobody` in the simulator, `quiz_test.go` in the shim, and `recipient_test.go` in the engine.
In some of the simulator's runs, a spare now takes the place of a controller that crashes.

## The fix's own cost: a restart before the first reply

A controller that restarted before it had answered a cell left that cell's doses to a person. In an independent model's run that was 504 doubts, and 2,421 orders failed.
That covered three cases, and from library 2 only the last needs anybody.

| The controller had | How it is known |
| --- | --- |
| performed some calls, whose replies were all lost | Its reply to one doubt becomes the quiz of the others of that epoch. A lane is asked about from its newest call back, and that one is the likeliest to be void. So after an unproven void the older ones are asked out of turn. |
| answered another cell | The shim names that call as it closes the epoch: [N1100](N1100-copy-passes-a-quiet-cells-quiz.md). |
| performed nothing at all | It can't be. |

A void may be on its way while the quiz is found. So the shim says whether a void was quizzed, and one that was not is asked for again.

**Why the last has no fix.** Take two runs. In one, a new controller never reads its first call, and restarts. In the other it performs that call, and a blank spare takes its place.
The dose must be sent again in the first, and must not in the second. The controller that can be asked has performed nothing in either, so every `settle` gets a void, and every new call the same reply.
All that a shim can have left in it beforehand, with no dose, is a void. That shows only if the voided call is then sent: the first controller ignores it, and the spare *performs* it. So the test is itself a dose that nobody ordered.

| Also weighed | Why not |
| --- | --- |
| That test with a call that releases nothing, such as one for more than any bin holds | The library knows no such request, and a spare's log would get an action that no order explains. |
| An id of the database in each void | The protocol has none, so no controller gives one. |
| A `settle` before the first call, so that a hung controller is sent none | It narrows the case to the first call's own latency. But every controller's log would get a void of a call that never was, and one that ignores `settle` would get no calls. |
| To take a reset for a sign that the call was never read | A process that had read it can end with a reset too. |

**Tests.** `TestAControllerThatRestartsBeforeItsFirstReplyIsKnownByACallThatItPerformed` and `TestACellIsToldOfTheLastCallThatItsControllerAnsweredToAnother` in the simulator, and
`TestAVoidThatWasNeverQuizzedDoesNotCountOnceItsRecipientIsKnown`. `TestAReplyInALaterEpochRevealsNoRecipient` holds that a spare can't use this. `restart_before_a_first_reply_test.go` shows the last case.

**A cell's first call, after a shim's restart.** A cell that had never called an instance learnt of it only from the shim that had seen the other cells' calls, and only as it called. So a restart in place could need a person though the controller had served for months.
Each cell is now told of one call in each epoch: `TestARestartNeedsNobodyThoughOnlyAnEarlierShimSawTheControllerAnswer`. The other side of the last case is [N1340](N1340-silent-controllers-spare-is-believed.md).

**A cut link counts as a restart.** An independent model cut the link for 8 s at an instance's first dose, with the controller untouched, and that dose waited for a person. A dial that times out is taken like one that is refused.
It was left so, since a controller that loses its power and is replaced minutes later shows a shim just those timeouts. To believe its spare would double the dose.

**Closed** in format 13 by [proof of a void](../proof-of-a-void.md): a controller with `store` needs nobody. Without it, its first lost call is left to a person, by the contract. `TestAControllerWithStoreThatRestartsBeforeItsFirstReplyNeedsNobody` and `TestAControllerWithoutStoreThatRestartsBeforeItsFirstReplyLeavesOneDoubt` took the place of the reproduction.
