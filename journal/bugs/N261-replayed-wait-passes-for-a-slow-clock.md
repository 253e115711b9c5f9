# N261. A replayed order's wait passed for a slow formulary at the next replay

**Showed.** The newest order that a replay brought back had waited 10 s between its lookup and its release. A backup was taken before any new order, and was later restored. That replay dated orders 10 s late,
and gave one that had been looked up twice the first lookup's reply, which it never went by.

**Found by** the model that tested the operator's tools, with real processes.

**Cause.** A replayed task is stamped with the time of its release, and none of its calls could be dated before that stamp. The next replay held the lookup's line against that time,
and took the difference for the lag of the formulary's clock ([N27](N27-slow-clocks-shorten-a-replayed-dose.md)). Moved by so much, each true lookup seemed to come after its release.

**Fix.** A harmless call that is taken from a log keeps its line's time, though that is before its task's stamp (`takeLogged` in engine/trace.go). That time includes any lag that the first replay found, so the next finds the same.
To pass over logged calls would have lost that measure once the cell's own had expired. An act's time is as it was, so the cabinet's lag is too, and no dose is dated before its release.

**Test.** `TestAReplayedOrdersWaitForItsReleaseIsNoSignOfASlowFormulary`. `TestAReplayedOrderStillShowsALaterReplayThatTheSystemsClocksAreSlow` passes with or without the fix, and checks that a dose still counts for a whole day.

**Cost.** A stored call's times may be before its task's stamp, as they already could after a change of leader. It is part of format 11.

**Reviewed.** By a model that did not write the fix. The first test fails when the time is held to the stamp again. In the first case, on real processes, the replies were the same and the date was the cabinet's line.
With the fix taken out, a reply changed and a date was 10 s late. Two random runs of backups and restores under load, with 13,187 orders, broke no check.
By reading, the timeline shows such a call at its task's stamp, and an earlier time only makes `reconcile` more careful. Slow clocks were not played on real processes.
