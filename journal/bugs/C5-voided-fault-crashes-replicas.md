# C5. A faulted task whose call was voided crashed every replica

**Showed.** `voidedfault_test.go`: rules panicked while a call was out, and that call proved void. At the task's deadline the engine panicked, or a
restarted replica gave another reason than its peers.

**Cause.** A run of a faulted task returned at once, and left what the task had last waited for. That is not saved, and may point to a lane that is
gone.

**Fix.** A run first clears what the task waits for. A task that has a fault and can fail again fails at once with `fault`. Its incident stays until
it is closed.

**Test.** `TestATaskWithAFaultFailsOnceItsOnlyCallProvesVoid`.

**Cost.** None.

**Reviewed.** A second model read `run` and `overdue` for waits that are left over, also after a halt or a restart, and found none.
