# N271. An order that had ended was dispensed, because its times had no offset

**Showed.** A hospital at UTC+2 wrote local times with no offset. Its order was held up, and left 90 minutes after its end.

**Cause.** With no zone the times were read as UTC, and held against MSH-7. That shows only that the order was valid when it was sent.

**Fix.** Such a start or end is refused, and the answer names `time_zone`. The comparison with MSH-7 is deleted. To pass what is valid in every zone gains nothing in HL7: zones span 26 hours,
and a dose lapses 24 after its start. FHIR has the same hole where a date stands beside an `authoredOn` in UTC ([N164](N164-date-only-end.md)). There it does gain, since a prescription that is valid
from last week until next month is usual, so only a date that some zone would judge otherwise is refused. The door reads no clock, and takes the 24 hours after `authoredOn` for the time in which the order
can be admitted. A vocabulary now has a `time_zone`, which serves both doors.

**Test.** `TestAStartOrAnEndInAnUnknownZoneIsRefused` and `TestADateInAnUnknownZonePassesOnlyIfNoZoneWouldChangeTheAnswer`. The first replaces two tests of the comparison with MSH-7, and refuses all that they did.
The tests' messages that have a timing now give MSH-7 an offset.

**Cost.** A sender with no offsets needs one setting. In a cell whose window is over 24 hours, a FHIR order that is over a day old can still outlast its last day by up to 14 hours, if no zone is set.

**Second review.** A second model saw new orders with no zone refused on real processes, while one with neither start nor end passed. The tests fail without each rule, and refuse all that the two replaced tests did. It closed the cost above: a last day in an unknown zone now ends when it first could, which changes no answer under the default window. `TestALastDayInAnUnknownZoneEndsWhenItFirstCould` fails without that.
