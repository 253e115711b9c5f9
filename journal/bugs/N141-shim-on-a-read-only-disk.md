# N141. A shim refused to start on a disk that was read-only, full or broken

**Showed** on real processes. With its data folder mounted read-only, a shim ended at once with `read-only file system`, so every order that needed its system failed until a person
had mended the disk. The contract lets a shim lose its disk, and a shim that was already running went on.

**Cause.** It had to make and lock its folder, open `memory` for writing and sync the folder before it would start.

**Fix.** The start only reads. `memory` is opened at the first write that the disk allows, so a mended disk is used again with no restart, if its folder is there. A folder that can't be made or locked is logged,
and only one that another process holds is refused. A shim on a read-only disk is still a witness to what that disk has.

**Test.** `TestAShimStartsOnADiskThatRefusesItButNotBesideAnotherShim` and `TestAMemoryIsSavedOnceItsDiskIsMended`.

**Cost.** A folder with the wrong owner no longer stops a shim. It logs errors, and is a poorer witness after its next restart.

**Reviewed.** A second model saw both tests fail on the code from before the fix, the second at its call of `openMemory`. The rest was reading. The lock guards no call: two shims on one folder are
two incarnations, and a stale or torn file is a rollback or a loss, which a shim may always suffer. A journal of another format is still refused before anything is written. One that can't be read
at the start is taken for damaged, as it was before, and may be written over once the disk is mended.
