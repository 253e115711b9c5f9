# N450. A rightly dated order is too old while the cell's time waits for its clocks

**Showed** in CI, at the simulator's seed 153987141058275: after all faults were healed, five new orders in a row got 422.

**Cause.** Three wall clocks had been about 3 s ahead, which is within the tolerance of 4 s, so the cell followed them. When they were set right, the cell's time stood still until they caught up, since it
takes no step that short. That seed's window is 2 s, so for a second every right date was older than the window. With a window of a day, the same error is 4 s at its far edge.

**Fix.** A date is too old only if it is so by the agreed wall clocks too. A forgotten record still can't be ordered again, since the latest forgotten date is checked apart.
The simulator could have waited longer before its new orders, but the refusal is final, and the cell had the right time in hand.

**Test.** `TestARightDateIsNotTooOldWhileTheTimeWaitsForClocksThatWereSetBack`, and the seed is kept.

**Review.** A second model looked for a stale or unbounded lead. A longer one than the tolerance is a step, and `Confirm` moves the offset with the time, so it found none.

**An order's own end** still went by the cell's time alone, so it could come up to 4 s early, as a final refusal. That was left, since to admit the order would show an admission after its end.
There is a third answer, which the cell already gives after a longer step: 503. From library 2 an order gets that while its end lies between the wall clocks and the cell's time.
It may then pass its end unadmitted, but its sender is told so only once that is true. `TestAnOrdersEndDoesNotComeEarlyWhileTheTimeWaitsForClocksThatWereSetBack` plays both libraries.
