# N203. An order that a replay had passed over was dispensed again once the window was widened

**Showed.** With a window of 10 s and a retention of 20 s, an order was dispensed, and 26 s later its cell was restored and unfenced. The window and the retention were then raised, and the resend was released a second time.
It was the same if they had been raised in the lost time, before the order was placed: the backup had the old settings, and the runbook repeated the change only after the replay.

**Found by** the model that tested the operator's tools, with real processes.

**Cause.** A widened window is safe because the cell keeps the latest date that it has forgotten. Only a record's expiry raised that date, and a replay leaves no record of what it passes over. The replay also went by the backup's settings.

**Fix.** To lift a fence raises that date to the latest that a task beyond retention can have had, which is before the window begins. `unfence` also refuses a cell whose window, `ahead` or retention is shorter than the file's, until `settings --apply` has been run.

**Test.** `TestAnOrderThatAReplayPassedOverIsStillTooOldOnceTheWindowIsWidened` and `TestNoReplayGoesByAShorterWindowThanTheFileHas`. Each fails without its part of the fix.

**Cost.** One more refusal by `unfence`. After a replay, even a young cell is like one that has let records expire: a widened window admits nothing from before the retention began, and its time can't be set back by more than the retention has to spare, which is about six days.

**Reviewed.** A second model saw both tests fail without the fix, and played both first cases with real processes. The resend is refused as too old in one. In the other, `unfence` refuses, and after `settings --apply` the
record and its dose come back. The testing model then found four gaps in the fix as it was first made, each twice:

- The replay's date travels with a hospital that moves. In its new cell, `reconcile` then passed over a missed release whose line had no time, and the resend was released again. The build before the fix raised an incident.
- If the settings were lengthened while `unfence` ran, the date came from the new ones and the search from the old, and the resend was released again.
- A restored cell lets the backup's own records expire by the backup's retention, before `settings --apply` can be run, and the replay does not bring them back. Such a record was lost, and its dose no longer counted.
- If `ordering` had changed too and the backup had an unfinished order, `settings --apply` was refused as well as `unfence`, until the file had the old ordering again.

The limit on setting the time back was only read.

Those gaps are mended as [N225](N225-gaps-in-the-replays-settings.md).
