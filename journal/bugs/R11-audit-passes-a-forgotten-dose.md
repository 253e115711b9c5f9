# R11. `audit` passed a cell that had forgotten a dose

**Showed.** `audit-passes-a-forgotten-dose.py`. The cabinet's log had the release, a minute later the order was 404 and the patient had no doses, and `audit` passed.

**Cause.** It counted an order as known only from when a client had seen it.

**Fix.** Any logged action now proves admission, and a cabinet line a position, from its `at_us` plus the clock slack.

**Test.** A case of `TestLostRecordsAreCaught`, and `TestAReadThatLacksADoseWhoseAnswerWasLostIsCaught`.

**Cost.** None.

**Reviewed.** A second model read the changed checks. They demand all that they did before, and more.
