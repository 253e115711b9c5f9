# D4. Full disks were taken for damaged ones

**Showed.** `full-disk-is-set-aside.py`. Up to four of five sound disks were set aside after a start at which one file could not be created.

**Cause.** `pebble.Open` may panic as it cleans up after an error, and a panic passes for damage. Only failed writes and syncs were forestalled.

**Fix.** `stoppingFS` makes every refusal by the machine fatal at once: to create, open, read, rename, remove, list, stat or close too. Pebble still hears that
a file is missing or exists, or that a link can't be made. It hears of a failed read or a lack of descriptors only once it is open. A panic that follows no such error is still
damage.

**Test.** `TestAFailureOfTheMachineWhileTheStateIsOpenedStopsAtOnceAndIsNoDamage`,
and `TestAFailedReadOfAStateThatIsOpenIsReturnedAndIsNoDamage`.

**Cost.** A failure to remove an old file of Pebble's now stops the replica, where it was only logged.

**Reviewed.** A second model read `stoppingFS` and the start of the store against the entry's traps, and found nothing there. The kept executable could
itself fill a disk at the start: see [N34](N34-kept-build-on-a-small-or-noexec-disk.md).

A third model played 148 cases on real processes under load, with the system calls of one or two replicas or a shim made to hang, or to fail as on a full, read-only
or broken disk, often during a snapshot. The others served throughout, no disk was set aside, and each replica came back when it was started on a mended disk.
