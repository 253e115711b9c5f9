# N2662. A resumption for tomorrow took effect today

**Showed.** An RL with tomorrow in ORC-15 got AA, and a dose left at once.

**Cause.** A resumption read no more than a cancellation does. That is safe only for a message which stops doses.

**Fix.** It is refused if ORC-15 is over 5 minutes after both its `as_of` and MSH-7.

**Test.** `TestAResumptionForLaterIsNotMadeNow`.
