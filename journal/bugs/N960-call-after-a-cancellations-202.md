# N960. A task made a new charge after its cancellation got 202

**Found** by an independent model's test of the clients and connectors.

**Showed.** An application's rules tried a card, and then a wallet. The card was declined, the cancellation got 202, and the wallet was then charged. The pharmacy makes no call after an empty bin, so it was not affected.

**Cause.** Two pieces of code judged whether a task had changed anything. The answer heeded `ChangedNothing`, and the stopping did not.

**Fix.** From library 2, the rules of such a task go on, and it fails as `cancelled` if they come to another call. It first waits for any call that is still out. Both now ask `tookEffect`.
We weighed answering 409. That would not do, since the 202 may be given before the first call is declined. We also weighed failing the task without running its rules. But that would turn the pharmacy's `out_of_stock` into `cancelled`, and a call that is marked as needed may only have been expected.
An independent model then got past the first fix with a `Commit` between the two calls, since a stored change makes it too late. Such a task's `Commit` now waits for its end, as that of a task which has not acted does.

**Cost.** A failed task may now hold a reply that turned its call down, and `audit` allows that for a cancelled one. It waits for `upgrade`.

**Test.** `TestACancelledTaskMakesNoCallAfterOneThatWasTurnedDown`.
