# B146. Movements that waited for the register got every order refused

**Found** by an independent test of a0470668.

**Showed** in a register outage. After a burst of 100 controlled removals, 200 of 200 uncontrolled orders got 429.

**Cause** The movements waited in memory, and counted as the register's backlog. The burst also taught the forecast that most tasks need the register, and only admitted tasks could correct that.

**Fix** A fact waits for any system on disk, and drains behind new tasks. The forecast learns nothing from facts, and does not count the calls that they have only planned. See [the design](../movements-hold-nothing.md).

**Test** `TestMovementsWaitForTheRegisterOnDiskAndKeepNoOrderOut`.
