# N947. A dose for a day of 25 hours was refused as a course

**Showed.** On the day that the clocks go back, a dose that starts and ends on that date was refused at both doors.

**Found by** an independent model's test of clients and connectors.

**Cause.** A day was 24 hours, for a single dose's period and for its lateness.

**Fix.** A period that lies within a day by its own zone's clocks is one dose, and is due until its end.

**Weighed.** To allow 25 hours always would let in periods that are refused today.

**Cost.** None.

**Test.** `TestADoseForOneDayIsDueForAllOfThatDay`, which fails without the fix.
