# B27. A restore forgot a cancellation, and the dose left

**Found** by an independent model's test of the limits that the documents admit. An order was cancelled with 200 after the backup. Its sender's queue delivered it after the restore, and it was dispensed. So would a forgotten order that had failed be.

**Cause.** The lost time was taken for empty: an id that no log had was new.

**Fix.** The cell notes when its fence was lifted, to the whole second before, and refuses a new id that is dated earlier. So it does a new override of an order from then. The date moves with a hospital.
The time of the fence would have spared the orders that queued since. But a restored cell's time is then still the backup's, and a sender's clock may be minutes fast.
The date below which a replay passes over requests would not do either: it keeps `confirm-time` from setting the cell back for a day. A request with no date of its own can't be told.

**Cost.** Every order that queued during the outage gets 422, and must be placed anew. Two promises conflicted, and a refusal is better than a cancelled dose. It holds from version 1 of the library.

**Test.** `TestAnOrderThatMayHaveBeenCancelledInTheLostTimeIsRefusedAndALaterOneIsServed`.

**What is left,** as an independent model showed. A sender whose clock is fast can date a cancelled order after a prompt `unfence`, and that can't be told from a new one.
A cell at library 0 has no such date at all, so `unfence` warns there.
The fix also refuses new orders whose dates read as early: for up to 60 s if they are to the minute, and for hours from an HL7 site west of UTC with no offset and no `time_zone`.
To allow for an unknown zone would let that site's cancelled orders through for as long, so the refusal names the zone instead. To allow for minutes needs the date's precision in the request, and was not tried.
