# N58. With a short deadline, a dose leaves late after most disks have hung

**Showed** in the simulator, on review of [N42](N42-dose-after-the-deadline-on-hung-disks.md). The deadline was 5 s, and the disks hung for 10.2 s while the
entry that bound the cabinet's call was being synced. The dose then left, once, about 5 s after its deadline.

**Cause.** A shim dropped its calls only once the replicas had stood still for a deadline. Slow disks excused that until they counted as stuck, which takes
about 11 s whatever the deadline is.

**Fix.** The vote for a dose carries its deadline, and the shim hands a late call back: see [C13](C13-woken-shim.md).

**Test.** `TestNoDoseLeavesOnceMostDisksHaveHungForAShortDeadline`.

**Cost.** As for C13. An order whose commits take longer than its deadline now always fails.

**Reviewed** with [C13](C13-woken-shim.md).
