# N865. After a change of naming, a message met an older order under its new name

**Showed.** Orders `1002|1003` and `1001|1002` were placed by ORC-2, and the site moved to ORC-3. The second's resend got `taken`. Its DC got AA, and its dose left.

**Found by** an independent model's test of the doors' fixes.

**Cause.** The present name won if it had any record, even one that the former naming had put there.

**Fix.** If the former name has the message's order, the present name wins only if its record is meant too. An order must be that record's resend. For a cancellation, a naming that reads the message as today's does must have placed it.
The present mark alone would not do, since a change to another facility's site changes the mark. A record with no mark counts unless it is dated before the change.

**Cost.** None.

**Test.** `TestAnOrderKeepsItsNameThoughItsNewOneIsAnOlderOrders` fails without it.
