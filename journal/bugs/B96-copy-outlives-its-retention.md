# B96. A moved record stayed readable after its retention

**Found** by an independent model that held clients' records against the promises, on real processes.

**Showed.** A record was read and listed 62 s after its end, with a retention of 40 s.

**Cause.** Slots expire in order, and a copy takes the newest slot. So does a record that is filed again for a resend at another door.

**Fix.** A copy that is past its own retention has *lapsed*, and counts as gone for the rules, reads and lists alike. Its slot expires later, as before.
Expiry also raises the date up to which a request is too old, and a lapse can't, since nothing happens at that moment. So an admission that meets a lapsed copy is held against that copy's date.
We first meant to keep the horizon in the state. After clocks that were far ahead it would have hidden new records, so it is worked out afresh each time.

**Cost.** A copy is decoded once more when it is looked up. It waits for library 1.

**Test.** `TestACopyEndsWithItsRetentionThoughItsSlotLastsLonger` and `TestAResendOfALapsedCopyThatWasDatedFarAheadIsTooOld`.
