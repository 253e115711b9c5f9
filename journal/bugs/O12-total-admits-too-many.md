# O12. Under `total`, a cell admitted orders that it could not serve in time

**Showed.** With `--ordering total`, `ordered` systems and many orders for the same patients, 25,252 of 56,195 orders were admitted, waited out their deadline and failed.
There was no script. The test below shows the same in the engine.

**Cause.** Every conflict stalls the one line, so the cell serves fewer orders than it is offered, and nothing but `max_in_flight` bounded that line.

**Fix.** The engine averages how long each order has the head of the line. Once it has served one that waited for a fifteenth of the deadline, a new
order gets 429 `cell_full` if those in flight need a third of the deadline. Hospitals share that room as they share the cell. A line that has served no such order for half a deadline refuses nothing.

**Test.** `TestUnderTotalOrderingConflictsGetOrdersRefusedAndFailNone` and `TestUnderTotalOrderingABurstThatIsServedInTimeIsNotRefused`.
With real processes, 15,000 such orders at 500 a second met 7,496 answers of 429, and all were acknowledged.

**Cost.** Two new fields in the state.

**Still open:** a flood that is admitted within the first two seconds, before the line's pace is known, can still reach its deadline. `first_flood_test.go` shows it.

**Reviewed.** A second engineer kept a flood up through an outage and past the deadline, and found [N24](N24-flood-let-in-again.md).
