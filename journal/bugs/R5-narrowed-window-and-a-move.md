# R5. A move forgot doses while the window was narrowed

**Showed.** `window-put-back-after-a-move.py`: the window was narrowed, a hospital moved to a new cell, the window was put back, and a patient got 16 against a limit of 8.

**Cause.** A cell keeps doses for the widest window that it has had itself. The new cell never had the wide one.

**Fix.** Each page says for how long its source keeps entries, and the destination raises its own widest window to that before it adopts anything.
Its lead is checked over that window too, since the narrow one could hide it.

**Test.** `TestAWindowThatIsPutBackAfterTwoMovesFindsEveryDose` and `TestANarrowedWindowDoesNotHideThatTheDestinationIsAhead`. The reproduction holds.

**Cost.** A page has two more fields. The destination keeps every hospital's entries for the wider window, as far as its retention allows.

**Reviewed.** A second model read the order of the checks in `copyPage`. The window is widened before anything is adopted or pruned. Nothing was found.
