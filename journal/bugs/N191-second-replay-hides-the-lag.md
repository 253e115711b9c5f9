# N191. A replay that was run twice ended a dose's day early

**Showed.** In a review of [N185](N185-release-found-while-behind.md). Machines were resumed from a snapshot that was ten hours old, and `reconcile` found a second release while the cell was behind. `unfence` rightly kept the
correction, but died before it lifted the fence, and was run again. The dose then stopped counting before its day was over. So did one that took its date from a resend which had come while the cell was behind.

**Cause.** [N50](N50-replayed-dose-counts-from-confirm-time.md)'s first fix goes by each log's last line of a call that the cell remembers. By the second run the cell remembers the orders that the first brought back.
Those are dated by their lines, so they show no lag, and they took the place of the calls that did.

**Fix.** If one of those lines is of a call that the cell took from a log, no correction is marked to be shortened (`measureLag` in engine/confirm.go). The first run's first page has already done that, before it brought anything back.

**Test.** `TestASecondReplayLeavesAWholeDayToAReleaseThatWasFoundWhileTheCellsTimeWasBehind` and `TestASecondReplayLeavesAWholeDayToADoseWhoseResendCameWhileTheCellsTimeWasBehind`.
`TestTheLostTimeAgesADoseThoughTheReplayIsRunTwice` checks that the lost time still ages doses.

**Cost.** If a snapshot with memory was taken after an earlier replay and before the cell's next dose, doses count for longer by the lost time once it is restored. It is part of format 11.

**Reviewed.** A second model saw the first two tests fail without the fix, and played second runs in N50's search for missing lines. With the same logs twice, no dose ended early, where at fb4d109 some did.
If the first run's logs lacked a resend's lines, one did: see [N194](N194-first-run-lacks-a-resend.md).
