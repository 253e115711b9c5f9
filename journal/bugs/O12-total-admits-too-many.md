# O12. Under `total`, a cell admitted orders that it could not serve in time

**Showed.** With `--ordering total`, `ordered` systems and many orders for the same patients, 25,252 of 56,195 orders were admitted, waited out their deadline and failed.
There was no script. The test below shows the same in the engine.

**Cause.** Every conflict stalls the one line, so the cell serves fewer orders than it is offered, and nothing but `max_in_flight` bounded that line.

**Fix.** The first fix learnt the line's pace from the orders that had stood in it. That took two seconds, and of 1,000 orders that came sooner, 802 failed. It is deleted.
The engine now counts the line in rounds (`engine/round.go`). An order opens one if it must wait for an order of the latest. For the same patient and drug that shows at admission, and for drugs that
interact as soon as the formulary has answered. Until then an order counts as recent ones have turned out. A round takes a turn of the cabinet, and half as much again. New orders get 429 `cell_full`
once the rounds need two fifths of the deadline, and hospitals share that room by the rounds that they opened.

**Test.** `TestAFloodThatComesAtOnceIsRefusedOrServed`, `TestAFirstFloodFailsNoOrderThoughAnOutageFollows`,
`TestUnderTotalOrderingAFloodOfInteractingDrugsIsRefusedBeforeAndDuringAnOutage`, `TestUnderTotalOrderingConflictsGetOrdersRefusedAndFailNone` and `TestUnderTotalOrderingABurstThatIsServedInTimeIsNotRefused`.
With real processes, 2,000 such orders came in the first second, and the cabinet then hung for 14 s. All were acknowledged.

**Cost.** New fields in the state. Under `total`, a burst of over 35 or so orders for one patient and drug meets 429, though most would be rejected at once.

**Still open:** a flood of different drugs that interact is admitted, and may reach its deadline, if all of it comes before the formulary has answered for any. `first_flood_test.go` shows it,
and that the same holds in lanes if the flood goes to and fro between a few bins ([N208](N208-waits-chain-through-a-bin.md)).
Until that answer it can't be told from ordinary traffic, in which a patient's orders also come together and do not conflict. We tried counting any two orders for a patient as a conflict. That
closed this, but the usual 3,000 orders a second then met 49,441 answers of 429 in 10 s.

**Reviewed.** A second model kept a flood up through an outage and past the deadline, and found [N24](N24-flood-let-in-again.md).

A third model read the rounds for what a restored replica might count otherwise, and found nothing: `findRound` follows only a task's first wait, which is saved, and every way out of
flight lets go of the round. They see no fix for what is still open. At the peak, with a formulary that takes 0.11 s, over 300 ordinary orders await it at any time, and as many that conflict can
fill the deadline. So no limit on unread orders admits the one and refuses the other. They also found that the line is slower than its rounds on a probation with empty bins, which is [N99](N99-empty-bins-never-end-a-probation.md).
With real processes, an outage under ordinary traffic showed [N122](N122-few-conflicts-refuse-in-an-outage.md).

**Looked at again** with [N256](N256-lookups-lengthen-a-chain.md). That fix does not reach this, since orders for different drugs show no wait at admission. Nothing new was tried.

## A bound for each hospital, tried

Under `total`, we refused a hospital once 64 of its orders awaited the formulary behind another order of the same patient. The known bug's first test then passed.
But the same flood from 20 hospitals still failed 703 of 1,000 orders, and so did the one in lanes, which that build left alone.
And a hospital with 1,000 orders a second, four for each patient and none in conflict, had 2,866 of 5,000 refused, where none is today. It was not kept.
