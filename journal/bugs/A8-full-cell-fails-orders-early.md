# A8. A full cell failed orders at once, after an outage of a few seconds

**Showed.** `full-cell-fails-orders-early.py`: the register paused for 6 s, and 100 of 200 controlled orders failed within 0.3 s.

**Cause.** New orders were failed once a third of the cell waited for a system that had long been away. That time ran from the start of its probation,
which a quiet system stays on.

**Fix.** The rule is deleted. Orders wait for their deadline, and a full cell answers 429.

**Test.** `TestABacklogFailsNoOrderBeforeItsDeadlineHoweverLongItsSystemHasBeenAway`.

**Cost.** In a long outage, orders that wait for the system can fill the cell, and other orders then get 429 too.

**Tests replaced.** `TestABacklogFailsOrdersOnlyIfTheirSystemIsOutOfReach` asserted the early failure. The test above replaces it, and the one after
it still holds that a busy system is not blamed.

**Reviewed.** A second model checked that the replaced test holds the opposite of the bug, after a longer outage.
