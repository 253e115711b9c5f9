# N182. `audit` left out a whole last line that had no newline

**Showed** in a unit test of both of its readers. A log of two lines, with no newline after the second, was read as one line and with no error. That line may be a second release.

**Cause.** Any last line with no newline was taken for torn. `reconcile` counts one that is whole JSON.

**Fix.** So do the audit's readers.

**Test.** `TestALastLineWithNoNewlineCountsUnlessItIsTorn`.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix. By reading, only the audit, the chaos runs and the benchmarks use those readers. A stand-in has its own,
which cuts such a line off when it restarts, since no reply left for it. So an audit counts that line only while the stand-in is still down. No test was replaced.
