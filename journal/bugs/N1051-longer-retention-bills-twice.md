# N1051. After a longer `retention`, a restore billed expired orders again

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** A hospital moved, its order expired, and billing rotated that line away. The retention was then lengthened, and the cells were restored. `unfence` rebuilt the order from the cabinet's log, and billed it again.

**Cause.** The replay called a line recent by today's retention, and took every log to reach that far back.

**Fix.** The cell reports how far records are really gone, under any retention that it has had. That is a read, so it needs no version.
A cell on blank disks can't know, nor can one whose hospital's records expired in another. But no retention is shorter than the window. So an owed call of a release that is older than that is made only if its log begins before the release.
A cabinet's fast clock opened the same gap, so its lead is measured and taken off first.
To demand that of every release would refuse whole logs, when a new system's first bill was still out at the loss.

**Cost.** A bill that has been owed for over a window, since before billing's first line, needs `--despite`.

**Test.** `TestAnOrderThatExpiredUnderAShorterRetentionIsNotBilledAgain` and `TestACellThatCannotKnowWhatHasExpiredRefusesALogThatBeginsAfterAnOldRelease`.
