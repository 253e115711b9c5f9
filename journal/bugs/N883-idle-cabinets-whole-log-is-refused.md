# N883. `unfence` refuses an idle cabinet's whole log

**Open. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It came with the fix of [B16](B16-empty-log-passes-unfence.md), and 3db4aa1d does not have it.

**Shows.** A cabinet instance has never released a dose, and one of its hospital's orders is rejected for its dose in the lost time. The site is lost with the shims' disks.
Given whole copies of the logs, `unfence` exits 1 and names `cabinet/c002:empty`. The cell stays fenced until a person passes over that sign with `--despite`.

**Cause.** With no shim to testify, an empty log is suspect if another log shows a forgotten order that may have called it. The formulary's line has no quantity, so that rejection looks just like a release whose line is lost.

**Tried.** The sign is withheld if the shims watched the whole lost time, or the file is the system's own. [The other signs that were weighed](../whole-logs.md) refuse whole logs too.
It stays because the old bug was worse: a copy that had failed passed for whole.

The tester also saw it with the shims' disks kept, 3 times of 3, when the rejection was the first order of the lost time and the loss followed at once. The shim had then saved no later position. With the loss 2 s later it passed.

**Left to try.** Another proof that an empty copy is rightly empty, such as a settled nonce where the system has `settle`.

**Reproduction.** `testdata/known-bugs/run N883` plays the first form.
