# N164. A FHIR end with only a date can outlast the hospital's day

**Showed.** In the mirror of [N10](N10-date-only-start.md), in a test of the door. With `authoredOn` in UTC, an end of `2027-01-05` lasts until midnight in UTC, which is 11:00 on the next day in Sydney.
West of Greenwich the order is refused as expired before its day is over.

**Cause.** A date alone is read in `authoredOn`'s zone, and many senders write UTC wherever they are. Nothing tells the FHIR door a hospital's zone.

**Fix.** None. We tried ending such a day when it first ends anywhere, at 10:00 in UTC. The test then passed. But an order that starts and ends on one date was refused at all 24 hours of that day, where it is now taken for 12,
and any order that ends today was refused for the whole working day of the Americas. That is worse than the bug, which takes an order that is held up past its last midnight, or is written after it.
A bound that counts from `authoredOn` would be a guess, since an order may wait hours for a pharmacist. The same message at the same moment is valid in one zone and over in another, so no rule without the zone is right for both.

**Test.** `date_only_end_test.go`, which is expected to fail.

**Cost.** None.

**Still open:** all of it. What is left to try is a new setting that gives each hospital's zone to the FHIR door.
