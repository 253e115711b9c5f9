# N24. Under `total`, a flood was let in again whenever the line stopped or emptied

**Showed.** In tests of [O12](O12-total-admits-too-many.md)'s fix, 811 orders failed after an outage of 8 s during a flood. And each time that a flood's first orders failed, as many again were admitted to fail.

**Cause.** The line refused orders only while it was both standing and moving.

**Fix.** Its pace is believed for half a deadline after it last served an order that had stood in it (`engine/backlog.go`).

**Test.** `TestUnderTotalOrderingAFloodIsStillRefusedDuringAShortOutage` and `TestUnderTotalOrderingAFloodIsNotLetInAgainWhenItsFirstOrdersFail`.

**Cost.** A new field in the state. For 15 s after an order has taken over 2 s, a burst at a cell that was nearly idle may meet 429 until the line's pace is learnt.

**Still open:** a flood that comes before the line has stood is admitted, and may reach its deadline. `first_flood_test.go` shows it. To refuse it
blind would also refuse the bursts that are served in time.

**Reviewed.** A second engineer read the fix against an empty line, and a time that is set back, and found nothing. No case was run.
