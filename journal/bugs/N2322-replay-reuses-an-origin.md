# N2322. A task that a restore had ended otherwise moved without its new event

**Found** by the simulator's followers, at seed 794 of da3710a4, before events were released.

**Showed.** An order was pending at a backup, was then rejected, and an unfinished move copied it. The restored cell failed it. A later move replaced the copy, and a reader there was told only of the rejection.

**Cause.** A cell that is brought a task adds its event unless it holds one of the same origin. A history changes only as the fence is lifted, so the failure was told in the lost one's. It took the same slot, and both were dated by the order's tick.

**Fix.** The cell compares the whole event. To give a fenced cell a history of its own would have made origins unique for this case, but not by construction.

**Test.** `TestATaskThatEndsOtherwiseAfterARestoreMovesWithItsNewEvent`, and the seed is kept.
