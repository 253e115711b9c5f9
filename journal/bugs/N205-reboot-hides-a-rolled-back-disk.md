# N205. A reboot made a replica forget that its disk was rolled back

**Showed.** A replica started on an old copy of its disk, with no leader in reach, and reported `rolled_back`. After a reboot it no longer did, and `vouch` took it. The cell then forgot an acknowledged order, and was fenced. That needs a wrong vouch, but one that the replica had known to refuse.

**Found by** the model that checked the promises, with real processes.

**Cause.** The verdict came from the marker, which a reboot takes. It reached the disk only with the next write of the log, and a suspect with no leader makes none.

**Fix.** A replica that finds its disk rolled back writes that down as it starts.

**Test.** `TestAReplicaThatFoundItsDiskRolledBackStillKnowsThatAfterAReboot` fails without the fix. The testing model's script now has its vouch refused.

**Cost.** One sync at such a start. See also the review.

**Reviewed.** A second model saw the test fail without the fix, and reran the first case with real processes. With three disks rolled back and rebooted, `vouch` was refused for a stopped replica and for a running one,
and the cell recovered from the other two. Five old disks led to a fence and one release. The testing model found that the new write, as it was first made, also removed the marker. A second old copy was then not recognized though nothing had
rebooted, and `vouch` took it. If the right disks were put back, three of them no longer served by themselves. The build before the fix did neither.

That is mended as [N226](N226-noting-a-loss-takes-the-marker.md).
