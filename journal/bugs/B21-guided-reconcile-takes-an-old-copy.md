# B21. `reconcile --guided` voided a call on a file older than the command

**Found** by an independent model's test of the limits that the documents admit. The second copy of the log failed unnoticed, the operator typed `copied`, and a dose left twice.

**Cause.** The guide took the word, and never looked at the file.

**Fix.** It notes the file's inode, size and time of change when `restarted` is typed, and asks again while they are the same. The time of modification would not do, since `cp -p` keeps it.
A quiet system's own file looks like a stale copy, so a file that some process has open for writing passes. For anything else, such as an `rsync` that had nothing to do, the operator touches it.
The first form looked only once, and refused the file of a system that was still starting. It now waits 5 s.

**Elsewhere.** `--void-absent` sees no moment of the restart, and its honest log may be an idle system's own, unchanged since before the list. It stays on the operator's word. So does a fresh copy of a stale source.

**Cost.** None in speed. **Test.** `TestAGuideTakesNoFileThatIsAsItWasAtTheRestart`.
