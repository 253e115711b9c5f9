# N112. The bound on a moved order's date refused a harmless one, and let a harmful one through

**Showed** in the review of [N81](N81-dated-beyond-retention.md). An order had been dated nine days ahead, and that date had passed. It still kept its hospital from moving to a cell with a week's
retention. And an order that was dated a week and 50 minutes ahead did move. From reading, its hospital would have been refused for 50 minutes once it had expired.

**Cause.** The date was held only against the order's admission, and the hour for wrong clocks was added to the retention, which as a rule covers it many times.

**Fix.** A date that has come is taken. Any other may lead its admission by the retention, or by `ahead` and an hour if that is more.

**Test.** `TestAnOrderThatWasDatedFarAheadMovesOnceItsDateHasCome` and `TestOnlyADateThatWrongClocksCouldExplainMayOutlastTheDestinationsRetention`.

**Cost.** None.

**Reviewed.** A second model read it and its tests, and found nothing.
