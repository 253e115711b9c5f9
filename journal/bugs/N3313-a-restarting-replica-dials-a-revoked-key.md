# N3313. A replica that restarted could dial a revoked key

**Found by.** `TestARevokedReplicaKeyIsCutOffAndCannotForgeAReply`, in one run of two under the race detector.

**Showed.** The thief got one connection. The replica's log has it cut, before the line `starting`.

**Cause.** Since N3071's fix a machine always follows its own cell's holders, so its tracker dials every peer as the post opens. A replica learned its revocations only later, from its log.
By reading, a revoked key could give it false holders in that gap.

**Fix.** A machine keeps `revoked.json` in its folder, as a shim does, and reads it before it dials. A folder from an earlier build has no such file at its first start.

**Test.** That one. It meets the gap only by chance, so a test that holds the disk's opening back is still needed. No independent test has tried the fix.
