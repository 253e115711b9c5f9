# N192. A fast leader's stamps hid a dose whose line was missing

**Showed.** In a review of [N176](N176-missing-line-hides-the-lag.md), in the same case, but an earlier dose had left under a leader whose clock was a minute fast. The resumed machines' wall clocks went on from the snapshot.
The dose whose line was missing stopped counting before its day was over.

**Cause.** N176's fix asked whether the missing act was sent after every call that the log has. It went by the stamps, which are by the leader's wall clock. So one wrong clock put the two in the wrong order.

**Fix.** That question is gone. Every act that a log lacks, and that no line follows, is shown as a line with no time (`noteUnseen` in operator/lag.go).

**Test.** `TestAFreeDoseWhoseLineIsMissingCountsForAWholeDayThoughAnEarlierLeadersClockWasFast`.

**Cost.** After a restore with memory, doses count for longer by the lost time if `--despite` names any dose that has no bill, and not only the last. The same goes for two doses that have bills, since only the later bill is shown.

**Tests replaced.** In `TestTheLostTimeAgesADoseThoughABillWasLateAndAnotherOrdersLineIsMissing`, the order whose cabinet line is missing now has a bill. With none, that case demanded the very cut that is unsafe here.
Its bounds are as before, and it still fails if `showsLag` uses the bills of orders that were not named.

**Reviewed.** A second model saw the test fail without the fix, and found no dose that ends early by it. The cabinet case of the replaced test was wrong as it stood, and both cases still fail if `showsLag` uses the bills of other orders.
But the formulary case had been given a bill too, and the test then passed though `noteUnseen` took a harmless call for an act. That case has its free dose again, and fails on that mistake.
