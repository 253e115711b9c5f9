# C13. A shim that woke called the cabinet after the deadline

**Showed.** `woken-shim-calls-after-the-deadline.py`: after a pause of the shim and the cell, a dose left 40.5 s after its admission.

**Cause.** A message is dated by when it is read. The votes that had waited in the sockets made the replicas seem heard before the shim looked for silence.

**Fix.** `Shim.Advance` closes an epoch whose quorum has been silent, before any message is taken. The calls that were not forwarded are then void,
and a late order fails. With X1, a pause in the middle of a turn is noticed too. One between the last look at the time and the write can't be, and docs/promises.md says so.

**Test.** `TestVotesThatWaitedThroughAPauseOfTheShimForwardNothing`. The reproduction holds.

**Cost.** A shim that was paused for over `timing.silence` always opens a new epoch.
