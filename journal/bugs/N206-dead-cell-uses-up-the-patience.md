# N206. One dead cell kept `settings`, `confirm-time` and `acts` from the cells after it

**Showed.** With cell a down, all three commands gave up without having asked cell b, and blamed b for not answering. So nobody could change b's settings or read its acts, and after a power cut the runbook's `confirm-time` left b halted.

**Found by** the tester of the operator's tools, with real processes.

**Cause.** They visited the cells in turn, under one `--patience`, which the dead cell used up. `acts` also printed nothing after an error.

**Fix.** They visit the cells side by side, print what the live ones said, and exit 1 with the names of the others.

**Test.** `TestADeadCellKeepsNoCommandFromTheCellsAfterIt` fails without the fix.

**Cost.** None.
