# N1100. A stale copy passed the quiz of a cell that had been quiet

**Found by** an independent model's test of the core.

**Showed.** Two cells shared a cabinet. Its database was copied, it answered 40 calls of one cell, and it died with the other's reply unsent. The copy called that dose void, and it left again with no incident. So it did after a hospital had moved away and back.

**Cause.** A cell quizzed with the last of its own calls, which may be days old.

**Fix.** As a shim closes an epoch, it names the last call of any cell that was performed on that connection while the epoch lasted. From library 2 the cell takes that for its last answered call.

**Not chosen.** The shim could add a quiz of its own, with no raise. But it does not know whether a doubt is from before or after a change of controller, and a standby knows nothing. In the log, the quiz outlives both.
We first meant to send it only with a restart. A machine that loses power shows only as silence.

**Cost.** A copy of each call's id in the shim. If the shim dies with the controller, the cell still has only its own calls. To close that would take a write to every cell for each reply.

**Tests.** `TestAQuietCellQuizzesWithTheLastCallOfAnyCell`, and `TestACellIsToldOfTheLastCallThatItsControllerAnsweredToAnother` in the simulator.
