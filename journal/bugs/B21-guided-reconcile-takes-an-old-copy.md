# B21. `reconcile --guided` voided a call on a file older than the command

**Found** by an independent model's test of the limits that the documents admit. The second copy of the log failed unnoticed, the operator typed `copied`, and a dose left twice.

**Cause.** The guide took the word, and never looked at the file.

**Fix.** It notes the file's inode, size and time of change when `restarted` is typed, and asks again while they are the same. The time of modification would not do, since `cp -p` keeps it.
A quiet system's own file looks like a stale copy, so the operator touches it, unless it is a stand-in's.
The first form passed any file that was open for writing. An independent model then doubled a dose with a copy that had stalled.

**Elsewhere.** `--void-absent` sees no moment of the restart, and its honest log may be an idle system's own, unchanged since before the list. It stays on the operator's word. So does a fresh copy of a stale source.

**Cost.** None in speed. **Test.** `TestAGuideTakesNoFileThatIsAsItWasAtTheRestart`.
