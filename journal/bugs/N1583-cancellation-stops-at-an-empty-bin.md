# N1583. A cancellation got AA, and missed the dose that was placed anew after `out_of_stock`

**Found by** an independent model's test of the clients and connectors.

**Showed.** `|F` was rejected at an empty bin. Its dose was ordered at another cabinet as `A|F`. A cancellation of `|F` got AA, and that dose left. So it went if F had also been held.

**Cause.** The fix of [N968](N968-cancellation-stops-at-a-held-order.md) took whatever follows a rejection for a new decision, unless it is the very same order. But an empty bin says nothing against the dose.

**Fix.** That holds only of a rejection which may still be overridden. After any other, or a hold, the same patient and drug make a successor, as they do after a failure.

**Not chosen.** To follow every rejection. A prescriber who answers `dose_limit` with a smaller dose, and then cancels the rejected order, would stop the smaller one.

**Cost.** A sender that cancels the out-of-stock order only to tidy up, by a number that the new one bears too, stops the new one. Its order's answer says so. It waits for `unidose upgrade`.

**Test.** `TestACancellationStopsTheDoseThatFollowedAnEmptyBin`. On real processes the first case now ends `cancelled`, with and without the hold.
