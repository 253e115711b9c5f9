# N3000. A replica that restarted after an unlink diverged

An independent test of a0470668 found it, on real processes.

**How it showed.** At a waiting order's deadline, a replica that had restarted failed it as `cabinet_unavailable`, and its peers as `deadline`. With one zone restarted, the cell halted.

**Cause.** A tick runs each late task to learn what it waits for, and passed over one that was woken. An earlier task's run woke its followers, and a list of those could be stale, which a restarted replica's was not.

**Fix.** The tick goes by who was woken before it ran any task. An unlink also no longer changes what an order waits for.

**Test.** `TestAnOrderBehindALinkedIDsFailsAsOneBehindItsOwnDoes`.
