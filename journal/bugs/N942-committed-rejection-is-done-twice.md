# N942. The override of a task that had committed and then rejected made its change again

**Found by** an independent model's test of the clients and connectors.

**Showed.** Rules charged a fee of 100, called `Commit` and rejected. After the override the fee was 200. The cancellation of another such task got 200, which says that it changed nothing. The pharmacy never rejects after a change.

**Cause.** `tookEffect` went by the result, the replies, the incidents and `Committed`. That flag was set only for a task that committed ahead of deferred calls. The same held for a change that was committed after a call whose reply says `ChangedNothing`.

**Fix.** From library 1, `store`, through which all of a task's changes go, sets `Committed`. A `Commit` with no change sets nothing, so that task can still be overridden.

**Weighed.** To mark only the tasks that reject would leave other records as they were. But a task can store its changes in one pass and end with no further pass, while a replica that restarts does run one. With an upgrade in between, the two would differ. The store happens once, at the same entry on each.

**Cost.** Three bytes in the record of each task that changes its state. It waits for `upgrade`. A task that stored its change before that left no sign of it, and is judged as before.

**Test.** `TestARejectedTaskCanBeOverriddenOrCancelledOnlyIfItKeptNoChange`. Three of its six cases failed before.
