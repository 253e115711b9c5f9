# N59. A resend that a new build's `Check` refuses is told that nothing was admitted

**Showed.** In the review of [N37](N37-resend-that-cannot-be-planned.md). A task was done, a build with a stricter `Check` took over, and the resend was refused as malformed.
Its sender might use a new id, and have the task done twice.

**Cause.** `Check` runs before the id is looked up (`once/request.go` and `engine/admit.go`).

**Fix.** None has been tried. The id would have to be looked up first, wherever `Check` runs, and `Same` would then be given requests that `Check` has refused.

**Test.** `stricter_check_test.go`, which is expected to fail.

**Cost.** None.

**Still open:** all of it. It needs an upgrade that makes `Check` stricter while a sender still resends.
