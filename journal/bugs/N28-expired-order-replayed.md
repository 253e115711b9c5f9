# N28. A replay brought back orders that had just expired, and moved the forgotten ones out of their positions

**Showed.** In a review of [the replay](R1-replay.md), with the systems' clocks a minute fast, in a cell older than its retention.

**Cause.** A line that was recent by its own clock, and had no record, passed for a forgotten order. That order came first, and took the next free position.

**Fix.** A line is passed over if the restored cell had already given out its position, and its record may have expired.

**Test.** `TestAnOrderWhoseRecordHasJustExpiredTakesNoForgottenOrdersPosition`.

**Cost.** None.

**Reviewed.** A second model read it for a cell that served before it was fenced, and for empty disks, and found nothing.
