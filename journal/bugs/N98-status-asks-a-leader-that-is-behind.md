# N98. `unidose status` exits with 0 for a moment when hung disks come back

**Showed.** In `outsider/run hung-disks` at fc7ab43, with the seed 140227. Three disks had hung for 26 s. As they came back, one `status` exited with 0, over a second before the
first call reached the cabinet. Those before and after it exited with 1.

**Cause.** `Diagnose` (internal/ops/survey/diagnose.go) took what holds orders up from the leader alone. If the leader's disk is among the last to return, its followers apply the backlog
before it does. When that was played again, the leader was not serving and knew of no holdup, while two followers were 445 entries ahead of it, and reported three.

**Fix.** It takes them from the first replica that reports any, among the leader and those that serve. One that is cut off does not serve, so its old view raises no alarm.

**Test.** `TestOrdersThatWaitAreReportedThoughTheLeaderHasYetToSeeThem`.

**Cost.** None.

**Reviewed.** The engineer who found it read the fix, and ran `status` without pause while three hung disks came back under load. It exited with 0 too early in both runs
before the fix, and in none of three after it.
