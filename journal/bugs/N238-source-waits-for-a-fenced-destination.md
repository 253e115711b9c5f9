# N238. If both ends of a move were restored from its midst, the source could not be unfenced first

**Showed.** On real processes. Both cells were backed up while a hospital was frozen for a move from a to b, and both were restored. `unfence` for a failed after a minute: "not every other cell could be asked what has moved".
That points to `--risk-two-owners`. It worked if b was unfenced first, which nothing said.

**Found by** the model that played a testing model's doubt: that a fenced source undoes a frozen move after 5 s, which may clash with true disks that are put back. That doubt is no bug, since [N209](N209-disks-remember-a-forgotten-move.md).
With either cell's true disks put back after the other was unfenced, the one that came back fenced itself, and after the replays each dose had left once.

**Cause.** The source's replay begins by telling the destination that the move is undone. A fenced cell took an undo only once its own replay had begun, and answered 503 until then.
The tests' cells take that refusal for a step that is out of turn, and the searches try the cells in turn until all are unfenced.

**Fix.** A fenced cell also takes an undo before its replay (`takesInReplay`). It is a step that the cell already took between the start of a replay and the first page.

**Test.** `TestTheSourceOfAMoveThatWasUnderWayAtTheBackupCanBeUnfencedBeforeItsDestination` fails without the fix. On real processes the source is now unfenced first, and the destination's true disks may still be put back after that.

**Cost.** None.

**Reviewed.** A second model saw the test fail without the fix, and played the first case again on real processes, with a deferred order. Without the fix `unfence` for a failed, and with it a was unfenced first. Each dose left once, was billed once and counted,
whether b was then unfenced or got its true disks back. `move --undo` against such a fenced source undid nothing, whether b had kept its disks or was fenced too, since the command failed or found the hand-over before it sent that step.
So an undo that reaches a fenced source was only read. It was also only read that a destination still refuses the undo while it has another halt, or if its own replay died after a page. It must then be dealt with first. No fault was found.
