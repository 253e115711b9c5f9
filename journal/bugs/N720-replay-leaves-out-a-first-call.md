# N720. A replayed task that left out its first call to a system had a fault

**Showed** at seed 128307969373737 of `TestUnusualApplicationsPass`, and on 3db4aa1d too. The rules make `shelf.reserve` only for some lengths of a history, and then `shelf.wrap`.
After a restore the log had both calls, but the history was shorter, so the rules left the first out. The task stayed pending, with the fault that it made its calls out of order.
The pharmacy has one call to each system, so it can't meet this.

**Cause.** The check of that order knew an earlier call only as made, dropped or still to come. One that a log has answered is none of those.

**Fix.** Such a call holds no lane, so the task can't wait behind it, and the check passes over it. The task ends, and the call is an `unexplained` incident, as it is with any other system.
That changes what the engine decides, so it holds from version 1 of the library on.

**Tests.** `TestATaskWhoseRulesLeaveOutALoggedCallStillMakesALaterOneToThatSystem` and the seed, which is kept in its test, both failed without the fix.
