# B10. A request that gained a placer's number was dispensed again

**Showed.** A FHIR request whose only identifier had the type FILL was dispensed. Sent again with a PLAC identifier too, it was dispensed a second time.

**Found by** an independent model's test of the HL7 and FHIR doors.

**Cause.** A lone identifier was the order's id whatever its type, and a PLAC one took its place. So one request had two ids.

**Fix.** A filler's number names no new order and no cancellation. The resend of one that an earlier build admitted still gets its record.
That alone left the same fault for a lone identifier with no type, and for an HL7 site with `order_id = ["ORC-2", "ORC-3"]`. So both doors now tell `resend.Reading` of an order's *aliases*, the numbers that could have been its id.
A new order is refused as taken if an alias has a record that agrees with it in all but its numbers.

**Weighed.** To answer with the alias's record. But a prescription's next dose may carry the first one's id as another number, and would be told of a success that is not its own. To demand the type PLAC always would refuse the documented example.

**Cost.** One read for each alias of a new order, and a limit of 16. Senders of a lone filler's number are refused. The read and the admission are two steps, so two differently numbered sendings that are both on their way at once can still both pass, unless one has only a filler's number.

**Test.** `TestAFillersNumberNamesNoNewOrderAndNoCancellation`, `TestAnOrderThatGainsAPlacersNumberIsNotPlacedAgain` and `TestAnOrderThatGainsItsFirstChoiceOfIDIsNotPlacedAgain`. All fail on 3db4aa1d.

## The second fix

The check has moved from the doors into admission, so two sendings that are on their way at once can't both pass. It now also finds an order that has lost a number, and refuses the renumbered resend of one that was cancelled and not just held.
See [the names of an order](../names-of-an-order.md). That waits for `upgrade`. `TestTwoNumberingsOfAnOrderInFlightAtOnceReleaseOneDose` was the expected failure.
