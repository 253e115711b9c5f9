# N946. Where summer time begins at midnight, a day began an hour early

**Showed.** In a zone such as Havana's, a FHIR dose for tomorrow's date left at 23:10. At both doors, the day before ended an hour early.

**Found by** an independent model's test of clients and connectors.

**Cause.** Package time puts a midnight that does not exist at 23:00 on the day before, west of Greenwich. Each door worked out a day by itself.

**Fix.** Both use `er7.ParseSpan`, which begins such a day when the clocks are changed.

**Cost.** A reworded resend of an earlier build's order for such a day is `taken`. An unchanged one gets its record.

**Test.** `TestADayWithNoMidnightBeginsWhenTheClocksAreChanged` and `TestADoseForOneDayIsDueForAllOfThatDay`. Both fail without the fix.
