# N29. A replayed order forgot who had resent it through another door

**Showed.** In a review of [the replay](R1-replay.md). An order was in flight at the backup, and had been resent over HL7. After `unfence`, another sender's order
with that id passed for a resend, so its dose would never have left.

**Cause.** The replay starts such an order afresh, and carried over its request but not its resends.

**Fix.** It carries them over too.

**Test.** `TestAnOrderInFlightStillKnowsWhoResentItThroughAnotherDoor`.

**Cost.** None.

**Reviewed.** A second model read it for another order under the suspended one's id, and found nothing.
