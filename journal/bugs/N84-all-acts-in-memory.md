# N84. A replica read every act into memory at each start

**Showed** in the [check of SECURITY.md](../stolen-secrets.md). An admin's token filed 500 acts of 1 MB, and was revoked. A replica that was then restarted peaked at 743 MiB, against 68 MiB with no such acts. Acts are kept for
good, so enough of them would keep every replica from starting.

**Cause.** The replica collected all acts before it looked through them for revoked keys.

**Fix.** It reads them one at a time, and the same restart peaked at 326 MiB. The acts stay on the disk, as SECURITY.md now says: a limit on them could stand in the way of the revocation.

**Test.** `TestActsAreReadFromTheDiskOneAtATime`.

**Cost.** A start verifies superseded revocations too, which is one signature for each.

**Reviewed.** With the acts collected first, as they were, the test fails. Revocations give the same result in either order, since the highest wins. The tests that used `Acts` are as strict.
