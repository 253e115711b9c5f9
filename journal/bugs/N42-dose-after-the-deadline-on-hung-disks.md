# N42. After most disks had hung, a dose left long after its deadline

**Showed** in the simulator, on review of A15. The disks hung for two deadlines while the entry that bound the cabinet's call was being synced. The dose then left.

**Cause.** C13 has a shim drop its calls once the replicas have stood still for a deadline, but only if they are not fresh. Since A15 a replica
is fresh for as long as most disks hang.

**Fix.** Disks that count as stuck are no excuse for standing still (`stalled` in internal/core/replica/lag.go). Requests still wait, as A15 has it.

**Test.** `TestNoDoseLeavesOnceMostDisksHaveHungForAWholeDeadline`.

**Cost.** While every commit takes longer than both the deadline and 11 s, the shims keep no epoch, so calls to billing and the register wait too.

**Reviewed.** A second engineer played it with a deadline of 5 s, and the dose still left late: see [N58](N58-short-deadline-on-hung-disks.md).
