# N884. After `unfence`, new HL7 orders whose dates read as early are refused

**Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It came with the fix of [B27](B27-restore-forgets-a-cancellation.md), and 3db4aa1d does not have it.

**Shows.** A sender writes ORC-9 in local time west of UTC, with no offset and no `time_zone`, or writes it to the minute. Both forms get AA before a restore, and AE `too_old` after it. So does an order that is placed anew.
By the code, that lasts 6 hours in Chicago, and up to 60 s for minutes. A slow clock does the same. No dose leaves.

**Cause.** A restored cell refuses a new id that is dated before its fence was lifted, since it may have been cancelled in the lost time. `mayHaveEnded` takes the date for exact.

**Fix for a missing zone.** The cell learns how many whole hours behind each such sender's MSH-7 reads, from the orders that it admits, and a backup has that. A restored cell adds those hours to the date.
It goes by the fewest of the last day, since a message that has waited makes its clock look further behind. A resend that is ahead of that, as when summer time has begun, is judged by its own MSH-7.

**Fix for missing seconds.** A date at the very start of the minute of the lifting is served if the cell was already fenced then, which it knows by counting ticks. No order of the lost time can have that minute.

**Weighed.**
- To allow every zone. That would let the site's cancelled orders through for hours.
- To learn the zone after the restore, from a fresh message. But the first messages then are those that queued, and one that has waited for an hour looks like a fresh one from the next zone.
- To judge by the end of a date's minute. If the loss was in that minute too, a cancelled order would leave. The old reproduction restores within seconds, so its order with no seconds is still refused, and rightly: the lost cell could have cancelled one just like it.

**Cost.** It waits for `upgrade`. An HL7 order stores 14 more bytes, and a cell up to 1,024 clocks. A sender with no zone that the backup has never seen is still read as UTC.
If summer time begins between the backup and the loss, a resend that keeps its first MSH-7 reads an hour late, until that sender's first new order.

**Test.** `TestARestoredCellAllowsForTheZoneThatItHasSeenASenderIn` and `TestADateWithNoSecondsIsServedIfTheCellWasFencedForAllOfItsMinute`. Both fail without the fix. On real processes the order from Chicago is served.
