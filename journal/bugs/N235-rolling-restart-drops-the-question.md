# N235. After a rolling restart a cell stopped asking a silent one, so two owners lasted

**Showed.** On real processes. As in [N209](N209-disks-remember-a-forgotten-move.md), cell b got back its true disks, which remembered a move that a had gone on without. Cell a was out of reach, so b served after 3 s.
Its replicas were then restarted one at a time. When a returned, neither cell was fenced, and a dose left twice.

**Found by** the model that tested the fixes to restores and moves.

**Cause.** The unanswered question lived only in the processes that had seen the roll call, and a rolling restart calls no roll.

**Fix.** A replica also compares homes with the other cells when its process starts, if the cell knows of a move or has been unfenced. It does so in the background, so the cell waits for nothing.

**Test.** The second case of `TestTrueDisksThatRememberAMoveWhichAnotherCellHasGoneOnWithoutAreFenced`. The testing model's script passes.

**Cost.** Such a replica asks a silent cell once a second until it answers. If it starts while a neighbour serves from a backup, because none of that one's shims is in reach, its own cell is fenced too, as at a roll call.

**Reviewed.** A second model saw the test's second case fail without the fix, and played the first case again on real processes. Without the fix the dose left twice. With it, b was fenced 0.3 s after a returned, also if two of its replicas
had come back on empty disks, and each dose left once. In 12 restores of b from before a move, with the shims up and a's replicas just restarted, a was never fenced. Under load on three cells, 277 restarts of single replicas during 292 runs of `move`
that succeeded and 27 that did not fenced nobody, and lost or doubled no call (1,713 orders). The cost was played too: one restart in a fenced it while a restored b served with every shim down. Cell a then had to be unfenced before b, as the command says, and each dose had left once.
No fault was found.
