# N1100. A stale copy passed the quiz of a cell that had been quiet

**Found by** an independent model's test of the core.

**Showed.** Two cells shared a cabinet. Its database was copied, it answered 40 calls of one cell, and it died with the other's reply unsent. The copy called that dose void, and it left again with no incident. So it did after a hospital had moved away and back.

**Cause.** A cell quizzed with the last of its own calls, which may be days old.

**Fix.** As a shim closes an epoch, it names the last call of any cell that was performed on that connection while the epoch lasted. From library 2 the cell takes that for its last answered call.
The same model then killed the shim with the controller, and a cell that had had no answer believed even a blank spare. So the shim also names that call as it forwards a cell's first call after a quiet of `timing.call`.

**Not chosen.** The shim could add a quiz of its own, with no raise. But it does not know whether a doubt is from before or after a change of controller, and a standby knows nothing. In the log, the quiz outlives both.
We first meant to send it only with a restart. A machine that loses power shows only as silence.

**Cost.** A copy of each call's id in the shim. One more small report for each such call.

**Tests.** `TestAQuietCellQuizzesWithTheLastCallOfAnyCell`, and `TestACellIsToldOfTheLastCallThatItsControllerAnsweredToAnother` and `TestANewCellBelievesNoSpareThoughTheShimDiedWithTheController` in the simulator.

**The other way round.** A model that tested this fix replaced a controller in good order. A quiet cell then quizzed the new one with its own old call too, so a restart in place needed a person.
The call that the shim names as it forwards is from the same connection and from before, so it now takes the place of all earlier ones. `TestAQuietCellDoesNotQuizWithARetiredControllersCall` shows it.

**If the shim dies with the controller.** Its close was then lost, and with it all that the other cells had been answered since this one's last call. A copy from before those passed, and the dose left twice.
So the shim now tells as it goes (`shim/news.go`), in the same step as it reports the other cell's reply. It tells a cell that is calling at most once a heartbeat, and a quiet one once in `timing.call`.
Most instances serve one cell, so a cell that has never called one is told only once in each epoch, and again with its first call. We had thought that this needed a write to every cell for each reply.

What a dead shim had not yet told is still lost. A copy that lacks only those calls passes, like one that knows the last answered call.
`TestACellThatAwaitsAReplyLearnsOfLaterCallsBeforeTheShimDies` and `TestAnotherCellsLaterCallIsAQuizBesideTheEarlierOne` show the fix.
