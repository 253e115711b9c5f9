# N10. A FHIR start with only a date could release tomorrow's dose

**Showed.** With `authoredOn` in UTC, a start of `2027-01-05` was due from midnight in UTC. That is 19:00 on the day before in New York.

**Cause.** A date alone is read in `authoredOn`'s zone, and many senders write UTC wherever they are.

**Fix.** If `authoredOn` has an offset of zero, however it is spelt, such a start is refused unless its day had begun everywhere by then.

**Test.** `TestADayDoesNotBeginAtMidnightInUTCJustBecauseTheSenderWritesUTC`.

**Cost.** Before noon in UTC, a sender that writes UTC must give today's start a time. That includes London in winter.

**Reviewed.** A second model read the fix against each spelling of a zero offset, and the zone furthest west, and found nothing. No case was run.

A third model sent a real cell today's and tomorrow's date with each of three spellings of UTC, and today's with New York's offset. Only a day that had begun everywhere, or in the sender's own zone, was dispensed.
