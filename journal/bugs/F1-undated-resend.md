# F1. An undated order that was sent again after retention was dispensed again

**Showed.** `undated-resend-after-retention.py`. A FHIR request with no `authoredOn`, and an HL7 order with no ORC-9 and a fresh MSH-7, each released
two doses.

**Cause.** The cell dated such an order when it admitted it, so its resend was never too old. Forgetting a record is safe only because a resend would
be.

**Fix.** Both doors refuse an order with no date, and name the field. The pharmacy's stamping and `Order.Undated` are deleted. We kept no tombstones:
for good they are unbounded, and if they expire the second dose only comes later. No record of an undated order can be in a cell of this format, since
older disks are refused. Every refusal looks its id up first all the same (A2).

**Test.** `TestAnOrderWithNoDateIsRefusedWhateverTheSiteSays`, the row for a missing `authoredOn` in
`TestWhateverCouldChangeTheMeaningIsRefusedByName`, and `TestAFHIROrderIsOneOrderAtEveryReplicaAndDoor`.

**Cost.** A sender that gives no date is turned away, and must be changed. So is every order of a site with `fields.ordered_at = []`. The keys
`require_authored_on` and `require_ordered_at` still load, and have no effect.

**Tests replaced.** `TestAnUndatedOrderGetsTheCellsTimeAndItsResendIsKnown`, `TestAnUndatedMessageThatIsReplayedAfterRetentionIsTooOld` and
`TestAnOrderWithNoTimeIsPlacedAsUndated` asserted the stamping. The tests in `e2e/fhir_test.go` and `interop/` that sent undated orders now send dated
ones under the same faults, and demand that an undated one is refused. The test of fifty concurrent creates lost only its undated twin. The outsider
still sends undated orders, new and under a used id, and its rule `refusals` now demands their refusal. No date of `None` matches a record any more.

**Reviewed.** A second model read both doors for another way to a date that a resend renews, and found only [N13](N13-site-knows-an-order-by-msh7.md), which a site must ask for.
The replaced tests in `e2e/`, `interop/` and `outsider/` were compared with the old ones. They keep their faults, and now also demand the refusal. The
storm's question whether undated orders are taken was dead code, and is gone.
