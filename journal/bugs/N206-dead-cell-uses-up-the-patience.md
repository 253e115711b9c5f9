# N206. One dead cell kept `settings`, `confirm-time` and `acts` from the cells after it

**Showed.** With cell a down, all three commands gave up without having asked cell b, and blamed b for not answering. So nobody could change b's settings or read its acts, and after a power cut the runbook's `confirm-time` left b halted.

**Found by** the model that tested the operator's tools, with real processes.

**Cause.** They visited the cells in turn, under one `--patience`, which the dead cell used up. `acts` also printed nothing after an error.

**Fix.** They visit the cells side by side, print what the live ones said, and exit 1 with the names of the others.

**Test.** `TestADeadCellKeepsNoCommandFromTheCellsAfterIt` fails without the fix.

**Cost.** None.

**Reviewed.** A second model saw the test fail with the cells visited in turn, and reran the first case with real processes. With three cells, of which the first was frozen and the second had no majority, the third took the settings
and the time, and its acts were listed, as a table and as JSON. The errors named only the other two. Nothing was found.
