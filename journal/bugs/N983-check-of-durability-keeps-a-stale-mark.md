# N983. The check of durability kept a stale mark

**Found** by a sweep of the simulator, at seed 930000006627 of 8d4c7fcd. 36f677ca fails that seed too.

**Showed.** `cell a acted on entry 120, which is not on three synced disks`. It read like lost data, but the fault was the check's.

**Cause.** The entry had been synced on a1, a3 and a2's new machine. Then a2's old machine came back, and a3's disk was lost. The check counts a lost disk as a holder, unless its marker has passed it off as current.
That mark is set at each start that succeeds. But the old machine stopped at once, on a build with other rules, so it kept the mark of the new machine's disk.

**Fix.** The mark is cleared when the old disk comes back, as it is wherever else the simulator changes a disk. One more place lacked that, before a fence is lifted. The seed then passes to its end, audit and all.

**Cost.** None. A returned machine's start cleared the mark already if it succeeded, so only failed starts change.

**Reviewed.** A second model found the entry on three disks in the trace, and the check as strict as before. The line before a fence is lifted has no test of its own.

**Test.** `TestAnOldMachineThatCannotStartStillCountsAsALostDisk` fails with the same message without the fix.
