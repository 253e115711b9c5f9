# N841. The wrong voids were held against a person

**Found by** the simulator, after the first fix of [B4](B4-replaced-controller-doubles-a-dose.md) and [B37](B37-quiz-becomes-a-false-incident.md).

**Showed.** In seeds 20077869590624 and 121150015716483, a person wrongly said that a call was performed, and no incident followed. In a run of the payments example a person was right, and one did.

**Cause.** Once an attempt had had an unproven void, the engine took no log's word that it was void, not even a whole one's. And a spare's void that came after the resolution was weighed like any late reply.

**Fix.** A late void is ignored if it failed its quiz, or would not have been believed in time. Logs are judged by `reconcile`, which alone can see whether they are whole: at a system with `settle` it holds a void line against a person only under `--void-absent`, as it does an absence.

**The checker** took any void that reached a shim for proof. It now takes only those that the shim passes on and the cell may believe. It still demands every incident once the log has been shown.

**Tests.** `TestOnlyTheRecipientsLateVoidIsHeldAgainstAPerson` and `TestASparesLogIsNotHeldAgainstAPerson`.
