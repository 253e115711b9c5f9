# N205. A reboot made a replica forget that its disk was rolled back

**Showed.** A replica started on an old copy of its disk, with no leader in reach, and reported `rolled_back`. After a reboot it no longer did, and `vouch` took it. The cell then forgot an acknowledged order, and was fenced. That needs a wrong vouch, but one that the replica had known to refuse.

**Found by** the tester who checked the promises, with real processes.

**Cause.** The verdict came from the marker, which a reboot takes. It reached the disk only with the next write of the log, and a suspect with no leader makes none.

**Fix.** A replica that finds its disk rolled back writes that down as it starts.

**Test.** `TestAReplicaThatFoundItsDiskRolledBackStillKnowsThatAfterAReboot` fails without the fix. The tester's script now has its vouch refused.

**Cost.** One sync at such a start.
