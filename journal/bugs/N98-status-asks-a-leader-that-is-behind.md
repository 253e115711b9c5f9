# N98. `unidose status` exits with 0 for a moment when hung disks come back

**Showed.** In `outsider/run hung-disks` at fc7ab43, with the seed 140227. Three disks had hung for 26 s. As they came back, one `status` exited with 0, over a second before the
first call reached the cabinet. Those before and after it exited with 1.

**Cause.** `Diagnose` (internal/ops/survey/diagnose.go) took what holds orders up from the leader alone. If the leader's disk is among the last to return, its followers apply the backlog
before it does. When that was played again, the leader was not serving and knew of no holdup, while two followers were 445 entries ahead of it, and reported three.

**Fix.** It takes them from the first replica that reports any, among the leader and those that serve. One that is cut off does not serve, so its old view raises no alarm.

**Test.** `TestOrdersThatWaitAreReportedThoughTheLeaderHasYetToSeeThem`.

**Cost.** None.

**Reviewed.** The model that found it read the fix, and ran `status` without pause while three hung disks came back under load. It exited with 0 too early in both runs
before the fix, and in none of three after it.
But `hung-disks` with the seed 140227 showed it once more after the fix, at 6b0b5d6 on [starved cores](N117-check-on-starved-cores.md): one `status` exited with 0 over two seconds before the first call.

A third model read that run's record, and found a second cause. Every replica had been serving for two seconds, and the backlog had been applied, and had failed by its deadline, four to five seconds before the look.
That is as far back as `Engine.Failing` counted. The orders in flight had been admitted within the last three seconds, which is too young for a holdup. So `Failing` now keeps failures for as long as an order that was admitted within
five seconds of them waits and none has got through. `TestOrdersAreStillFailingUntilOneOfThoseThatFollowGetsThrough` plays those events, and fails without that. The starved run was not played again.
As in a healthy cell, an order that follows no failure must still have waited for a call's time before `status` reports it.

A fourth model read that second fix, and found no fault. Only `status` uses `Failing`, so it can change no order. An order that has waited since before the failures keeps them reported too, until one gets through.
