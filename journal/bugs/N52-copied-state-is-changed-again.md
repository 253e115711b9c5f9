# N52. A replay changes a plain value again that an unfinished move had copied

**Showed.** In a review of [N20](N20-replayed-dose-counts-twice.md), with an application that keeps balances. In the lost time a tenant arrived, a task committed, and a move
back began. After the replay, one transfer of 5 had left a balance of 10. The pharmacy keeps no plain value, and is not affected.

**Cause.** The pages of an unfinished move overwrite the destination's own copy of the tenant's state. That cell is also the one from which the restored cell copies the tenant
again, so the replay starts from a state that already has some of the forgotten tasks' changes. An entry of a history bears its task's id, and can be taken out. A plain value can't.
By reading, a task that is replayed earlier also sees such changes and entries, which matters if its rules don't go by `Call.Logged`.

**Fix.** None yet. The destination would have to keep an unfinished move's values and records apart from those that it handed over, until the receipt.

**Test.** `copied_state_test.go` among the known bugs, which is expected to fail.

**Cost.** None.

**Still open:** all of it.
