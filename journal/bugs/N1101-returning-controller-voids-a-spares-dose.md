# N1101. A controller that was brought back voided its spare's dose

**Found by** an independent model's test of the core. An earlier one had it as a lead.

**Showed.** A spare failed a quiz, released its first dose, and lost the reply. The old controller came back and called that dose void. It left again, or its cancellation got 200.

**Cause.** Until a spare has answered, the last answered call is its predecessor's, and so were the quizzes of the spare's own calls.

**Fix.** From library 2, a failed quiz about the last answered call marks the address as a stranger's, until the next reply. An attempt whose reply is missed meanwhile is voided only on the socket that took it.

**Not chosen.** To forget the last answered call. Behind a gateway, a call that the old controller performed may still be out, and with no quiz the spare's void of it would be believed.

**Cost.** A person, for a call that such a spare never got. A spare that has neither answered nor failed a quiz can't be told from a restart.

**Test.** `TestAControllerThatIsBroughtBackVoidsNoCallOfItsSpare`.

**With two cells.** A model that tested this fix gave the spare's first dose to the cell that had not quizzed it, and that left twice. So the shim now says, as it closes any cell's epoch, that its connection
has failed a quiz and answered no call. `TestASpareThatAnotherCellFoundOutHasItsCallsVoidedByNoOtherController` shows it.
That still doubled the dose in 2 runs of 16. The cell took the news only from an epoch's first close, and the leader's may come before the shim's. It now takes it from either. The same case then doubled no dose in 19 runs, and a twentieth gave no verdict.

**If the shim dies with the spare.** The news of a stranger travelled only in the shim's close, and was lost with it. Now each cell is told as the quiz is failed (`shim/news.go`).
`TestEveryCellLearnsOfAStrangerBeforeTheShimDies` and `TestNewsOfAStrangerCoversTheCallsBeforeAndAfterIt` show it.

**Still open: a spare that has said nothing.** Take two runs. In one the old controller restarts, hangs before it reads a call, and restarts again. In the other a spare performs that call in between.
The shim reads the same bytes in both, and the first must need nobody. `testdata/known-bugs/calls/controller-returns-after-its-spare.py` shows the second.

**Not chosen.** A quiz at the start of each connection would find a spare that answers questions and loses only the dose's reply. But every instance would be sent a `settle` for each start of a shim,
and an idle one that is slow to answer would go on probation with no call out. It was not built.

**Closed** in format 13 by [proof of a void](../proof-of-a-void.md): a spare fails its challenge before it gets a call, so its calls have no quiz of its predecessor's. `TestTwoControllersAtOneAddressNeverBothReleaseADose` took the place of the reproduction.
