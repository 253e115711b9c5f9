# N106. A resend that was known only by its bill had a wrong `daily_total`

**Showed.** In a review of [N79](N79-billed-resend-fails.md). The day's second dose showed a total of 1. If the cabinet's log had it as a second attempt, it showed 3.

**Cause.** With no logged request, the rules counted only the order's own dose. And a line of another attempt was an incident until the presumed one was voided, so the order could read its own dose in the chart.

**Fix.** Where no line tells the total, it comes from the chart at the order's position. A line of another attempt takes the presumed one's place at once, with its request.

**Test.** `TestAResendThatIsKnownOnlyByItsBillCountsTheDaysOtherDoses`.

**Cost.** None. The total is that of the order's new position, which may differ from what the cabinet was told at the forgotten one.

**Reviewed.** A second model read `isPresumed` against both places that stop a call, and the rules against a missing total, and found nothing. No other case was run.
