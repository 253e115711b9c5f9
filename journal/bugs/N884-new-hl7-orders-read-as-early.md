# N884. After `unfence`, new HL7 orders whose dates read as early are refused

**Open. Found** by an independent model's [test of the fixes of restores](../test-of-the-fixes-of-restores.md). It came with the fix of [B27](B27-restore-forgets-a-cancellation.md), and 3db4aa1d does not have it.

**Shows.** A sender writes ORC-9 in local time west of UTC, with no offset and no `time_zone`, or writes it to the minute. Both forms get AA before a restore, and AE `too_old` after it. So does an order that is placed anew.
By the code, that lasts 6 hours in Chicago, and up to 60 s for minutes. A slow clock does the same. No dose leaves.

**Cause.** A restored cell refuses a new id that is dated before its fence was lifted, since it may have been cancelled in the lost time. `mayHaveEnded` takes the date for exact.

**Fixed for missing seconds,** unless the restore takes only minutes. A date at the very start of the minute of the lifting is served if the cell had been fenced for `orders.ahead` by then, which it knows by counting ticks. No order of the lost time can have that minute.
At first any fence before that minute would do, but a clock that is a little fast could have given it to a cancelled order. `TestADateWithNoSecondsIsServedIfNoOrderOfTheLostTimeCanHaveIt` shows both sides. It waits for `upgrade`.

**Tried for a missing zone, and taken out.** The commit "Allow for a sender's clock after a restore" learned how many whole hours behind each such sender's MSH-7 read, by the fewest of the last day. A restored cell added those to the date, and served the order from Chicago.
But it [let a cancelled dose leave](N1250-a-wait-was-taken-for-a-zone.md). The hours also did not move with a hospital, and did not fit a zone of half an hour.

**Why no zone can be learned.** A message's age on arrival is its zone plus its wait. In one history a sender is on UTC, its messages wait an hour, and one that is dated just before the loss is cancelled and comes again an hour later. In another it is an hour to the west, nothing waits, and that order is new.
The backup, the action logs, the bytes and their time of arrival are the same. A refusal is told, and a cancelled dose is not, so the refusal stays. It names the zone, and the site's `time_zone` ends it.

**Also weighed.**
- To allow every zone. That would let the site's cancelled orders through for hours.
- To learn the zone after the restore, from a fresh message. But the first messages then are those that queued.
- To judge by the end of a date's minute. If the loss was in that minute too, a cancelled order would leave.

**Reproduction.** `testdata/known-bugs/run N884`.
