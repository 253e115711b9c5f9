# N884. After `unfence`, new HL7 orders whose dates read as early are refused

**Open. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It came with the fix of [B27](B27-restore-forgets-a-cancellation.md), and 3db4aa1d does not have it.

**Shows.** A sender writes ORC-9 in local time west of UTC, with no offset and no `time_zone`, or writes it to the minute. Both forms get AA before a restore, and AE `too_old` after it. So does an order that is placed anew.
By the code, that lasts 6 hours in Chicago, and up to 60 s for minutes. A slow clock does the same. No dose leaves.

**Cause.** A restored cell refuses a new id that is dated before its fence was lifted, since it may have been cancelled in the lost time. `mayHaveEnded` takes the date for exact.

**Tried.** No fix was. To allow for an unknown zone would let that site's cancelled orders through for as long. So the refusal names the zone, and the runbook says to give such a site its `time_zone`.

**Left to try.** Carry the date's precision in the request, and judge by the end of its span. For a missing zone, the door could learn the sender's offset by holding a fresh message's MSH-7 against the cell's time.

**Reproduction.** `testdata/known-bugs/run N884`.
