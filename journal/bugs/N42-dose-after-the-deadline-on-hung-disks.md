# N42. After most disks had hung, a dose left long after its deadline

**Showed** in the simulator, on review of A15. The disks hung for two deadlines while the entry that bound the cabinet's call was being synced. The dose then left.

**Cause.** A shim dropped its calls once the replicas had stood still for a deadline, but only if they were not fresh. Since A15 a replica
is fresh for as long as most disks hang.

**Fix.** The vote for a dose carries its deadline, and the shim hands a late call back: see [C13](C13-woken-shim.md). Requests still wait, as A15 has it.
The first fix took stuck disks for no excuse, and failed with a short deadline ([N58](N58-short-deadline-on-hung-disks.md)).

**Test.** `TestNoDoseLeavesOnceMostDisksHaveHungForAWholeDeadline`.

**Cost.** As for C13.
