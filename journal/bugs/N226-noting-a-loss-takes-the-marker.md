# N226. To note that a disk was rolled back removed its marker

**Showed.** This was made by the fix of [N205](N205-reboot-hides-a-rolled-back-disk.md). Three replicas started on old copies, and were then given old copies again, with no reboot. `vouch` took them, and the cell forgot an acknowledged order.
If they were given their true disks instead, they waited for a vouch.

**Found by** the model that tested N205's fix, with real processes.

**Cause.** Every write of a suspect removes the marker, since its name may go on to promise something that the true disk lacks. The new write at the start was such a write.

**Fix.** A write that only notes the loss promises nothing, and leaves the marker alone.

**Test.** `TestAStartOnAnOldCopyLeavesTheMarkerToJudgeTheNextDisk` fails without the fix. Both of the testing model's cases now hold.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix, and played both cases again on real processes. Three replicas on old copies still said `rolled_back` after a restart, and caught up with nothing lost once the other two ran.
That the noted disk can never come to match the marker was only read: the write has a new incarnation.
