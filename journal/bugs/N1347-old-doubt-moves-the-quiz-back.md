# N1347. The reply to an old doubt moved the quiz back in time

**Found by** an independent model's test of the core, as a lead. It was shown in the engine, and not on real processes.

**Showed.** A doubt was settled after later calls had been answered. It then was the next lost call's only quiz, which a copy from before those later calls would pass.

**Cause.** The last call to be answered was taken for the last to be performed.

**Fix.** From library 2, the call whose place a doubt takes stays a quiz beside it, until the next reply. That is only if it was one of that doubt's own quizzes, so a spare's call is never kept for the controller that returns.

**Not chosen.** To keep only the later call. The doubt may be a slow call that was performed last.

**Cost.** One more quiz, for a call that is lost just after a doubt was settled.

**Test.** `TestTheReplyThatSettlesAnOldDoubtMovesNoQuizBack`.
