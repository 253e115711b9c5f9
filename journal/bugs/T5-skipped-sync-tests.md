# T5. CI skipped the tests of a failing sync without a word

**Showed.** `.ci/run` did not install `strace`, and the tests that need it skipped. No test of real processes ran under the timeouts that ship.

**Cause.** A missing tool was a reason to skip everywhere, and every cell in `e2e` began with slack timeouts.

**Fix.** `.ci/run` installs `strace` and sets `CI`, under which its absence, or a lack of leave to trace, is a failure. One test kills the leader under load with the timeouts and the
deadline that `init` writes.

**Test.** `TestKillingTheLeaderUnderTheTimeoutsThatShipFailsNoOrder`, and the two tests in `e2e/fsync_linux_test.go`.

**Cost.** None.

**Reviewed.** A second model read `.ci/run` and both tests. A missing `strace` fails under `CI`. One that the system did not let trace still skipped.
A third model made that fail too, and saw both outcomes with a `strace` that only refuses.
A fourth ran both tests with `CI` set, as root on the kind of machine that runs CI. Both traced, and passed.

A fifth compared `e2e/fsync_linux_test.go` with its text at 89678f9. Only two skips changed, and both became failures under `CI`.
