# N1381. A restore renumbered the orders of a hospital that had moved in

**Found** by an independent model's third test of the operator's tools, on real processes.

**Showed.** A hospital moved to a cell, which was then backed up, lost and restored. Four orders of two hospitals had the positions 2, 3, 4 and 5, and came back at 6, 3, 7 and 5.

**Cause.** The fix of [N882](N882-restore-reverses-two-orders.md) counts a hospital's forgotten moves by the lines that the cell does not list. No cell listed the records that came with a move, so that move was taken for forgotten.
The hospital's orders were then replayed after all the others, and took new positions.

**Fix.** A fenced cell also lists the ids of the calls in those records. Moves are counted only from the last such call on.
To leave out just those calls would not do: with a fast clock, a log has some recent lines whose copies have expired.

The same mistake was in two more places, which the tester found by reading. An old change of a bin's count by hand, just before such a call, had whole logs refused.
And a copy that expired during the replay was brought back as forgotten. Copies that are older than the window, and to which the logs add nothing, are no longer replayed.

**Cost.** A fenced cell decodes its copies for each listing. It needs no version, since the engine decides nothing by it.

**Test.** `TestARestoreKeepsThePositionsOfAHospitalThatHasMovedIn`, which also plays a move in the lost time. `TestARecordThatCameWithAMoveIsNotTakenForForgotten` has the other two, which were not played on real processes.
