# N24. Under `total`, a flood was let in again whenever the line stopped or emptied

**Showed.** In tests of [O12](O12-total-admits-too-many.md)'s fix, 811 orders failed after an outage of 8 s during a flood. And each time that a flood's first orders failed, as many again were admitted to fail.

**Cause.** The line refused orders only while it was both standing and moving.

**Fix.** At first the line's pace was believed for half a deadline, which still let in a flood that came before the line had stood. The rounds of [O12](O12-total-admits-too-many.md)
are counted whether or not the line moves, so that rule is deleted. That file also has the one kind of first flood that remains.

**Test.** `TestUnderTotalOrderingAFloodIsStillRefusedDuringAShortOutage` and `TestUnderTotalOrderingAFloodIsNotLetInAgainWhenItsFirstOrdersFail`. For the first flood,
`TestAFloodThatComesAtOnceIsRefusedOrServed`.

**Cost.** That of O12.
