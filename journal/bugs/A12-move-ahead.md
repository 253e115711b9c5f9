# A12. A move ended doses up to a minute early

**Showed.** `move_ahead_test.go`: the destination was 55 s ahead, and a patient at the daily limit got through 15 s before the day was over.

**Cause.** A destination might lead by a minute, to allow for a page's time on its way, and nothing made up for that.

**Fix.** It may lead by 10 s, as two clocks may that agree. The mover fetches a refused page afresh, up to five times. Before it gives up for the times,
it asks the source again, in case the destination was only slow to answer.

**Test.** `TestAHospitalDoesNotMoveToACellWhoseTimeIsAhead` and `TestAPageThatWasLongOnItsWayIsFetchedAgain`. The reproduction holds.

**Cost.** A move is refused if the cells' times differ by 10 to 60 s, and for a day after corrections of that much.

**Tests replaced.** `TestAHospitalDoesNotMoveToACellWhoseTimeIsAhead` demanded that a lead of a minute be taken. It now demands that 11 s are refused and 10 s taken.
The simulator excuses a refused move when it knows that the two times differ by over 9 s, corrections included, and then plays no restore amid moves.

**Reviewed.** A second model checked the changed test, which now pins the limit from both sides, and the simulator's excuse, which needs a measured difference.
A correction for the last 10 s was weighed and left out. The destination can't tell its lead from a page's time on its way, so every move would lengthen the day
of all its hospitals, which now ends exactly 24 hours after `admitted_at`. Records keep their times, so further moves between the same cells add nothing.

Another model agrees. The 10 s are real by a true clock, as the test shows. But the contract counts a dose by `admitted_at` alone, which a move may not change, so a correction would reject orders that it says to dispense.

A third agrees that the contract demands it. Its second rule counts the doses whose `admitted_at` is later than the new order's less 24 hours, and the cell does just that after a move, to the millisecond.
The 10 s are the destination's clock being ahead, as any cell's may be. To refuse every lead would refuse every move, since a page takes time on its way.
