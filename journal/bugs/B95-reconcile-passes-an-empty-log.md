# B95. `reconcile` exited 0 on an empty log

**Found** by an independent model's test of the limits that the documents admit. A daily job whose copy had failed passed, with a warning that nobody reads.

**Cause.** A log may rightly lack the calls that came after it was copied, so lacking calls never failed the command.

**Fix.** It exits 1 if no line matched while answered calls are lacking. An idle instance's empty log still passes.

**Cost.** A file that was rotated a moment ago fails too. That is right, since it checked nothing.

**Test.** `TestAReconciliationThatCheckedNothingFails`.
